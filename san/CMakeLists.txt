add_subdirectory(model)
add_subdirectory(in_process)
add_subdirectory(iscsi)
add_subdirectory(server)
