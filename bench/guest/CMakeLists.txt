atsfs_library(atsfs_guest LINK atsfs_load)

add_executable(atsfs-guest main.cc)
target_link_libraries(atsfs-guest PRIVATE atsfs_guest nlohmann_json::nlohmann_json)
