atsfs_library(atsfs_upgrade LINK atsfs_volume)
