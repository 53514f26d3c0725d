add_subdirectory(model)
add_subdirectory(in_process)
