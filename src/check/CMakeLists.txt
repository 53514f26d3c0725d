atsfs_library(atsfs_check LINK atsfs_layout nlohmann_json::nlohmann_json)
add_subdirectory(repair)
