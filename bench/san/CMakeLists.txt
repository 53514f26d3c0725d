pkg_check_modules(iscsi REQUIRED IMPORTED_TARGET libiscsi)
add_executable(iscsi-load iscsi_load.cc)
target_link_libraries(iscsi-load PRIVATE PkgConfig::iscsi CLI11::CLI11 nlohmann_json::nlohmann_json
                                         Threads::Threads)
