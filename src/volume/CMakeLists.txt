atsfs_library(atsfs_volume LINK atsfs_locks atsfs_names)
