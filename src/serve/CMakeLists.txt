find_package(prometheus-cpp REQUIRED)
atsfs_library(atsfs_serve LINK atsfs_device atsfs_volume nlohmann_json::nlohmann_json
                               prometheus-cpp::pull)

add_subdirectory(fuse)
add_subdirectory(vhost)
