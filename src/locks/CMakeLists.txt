atsfs_library(atsfs_locks LINK atsfs_image)
