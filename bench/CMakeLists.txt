add_subdirectory(age)
