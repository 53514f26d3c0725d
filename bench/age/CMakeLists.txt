atsfs_library(atsfs_aging LINK atsfs_check)
add_executable(atsfs-age main.cc)
target_link_libraries(atsfs-age PRIVATE atsfs_aging atsfs_device CLI11::CLI11)
