add_subdirectory(age)
add_subdirectory(guest)
add_subdirectory(load)
add_subdirectory(san)
