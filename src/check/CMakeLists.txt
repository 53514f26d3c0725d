atsfs_library(atsfs_check PARTS reading views LINK atsfs_layout nlohmann_json::nlohmann_json)
target_compile_definitions(atsfs_check_test PRIVATE ATSFS_SOURCE_DIRECTORY="${CMAKE_SOURCE_DIR}")
add_subdirectory(repair)
