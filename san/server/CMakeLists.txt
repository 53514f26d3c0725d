atsfs_library(atsfs_san_server LINK atsfs_san_iscsi nlohmann_json::nlohmann_json)

add_executable(atsfs-san main.cc)
target_link_libraries(atsfs-san PRIVATE atsfs_san_server CLI11::CLI11)
