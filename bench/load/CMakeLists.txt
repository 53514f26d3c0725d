pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
atsfs_library(atsfs_load LINK atsfs_base atsfs_device atsfs_test_support PkgConfig::liburing)

add_executable(atsfs-load main.cc)
target_link_libraries(atsfs-load PRIVATE atsfs_load nlohmann_json::nlohmann_json)
