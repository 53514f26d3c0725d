pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
atsfs_library(atsfs_serve LINK atsfs_device atsfs_volume nlohmann_json::nlohmann_json
                               PkgConfig::prometheus)

add_subdirectory(fuse)
add_subdirectory(vhost)
add_subdirectory(export)
