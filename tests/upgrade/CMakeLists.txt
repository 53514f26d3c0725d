atsfs_library(atsfs_conversion LINK atsfs_upgrade atsfs_check_scene SHARDS 12)
target_compile_definitions(atsfs_conversion PRIVATE
                           ATSFS_OLD_VOLUME="${CMAKE_CURRENT_SOURCE_DIR}/old_volume.txt")
