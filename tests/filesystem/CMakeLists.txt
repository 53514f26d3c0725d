pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
add_executable(file-call file_call.cc)
target_link_libraries(file-call PRIVATE PkgConfig::uring)
