atsfs_library(atsfs_repair LINK atsfs_check)
