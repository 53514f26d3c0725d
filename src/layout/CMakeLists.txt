atsfs_library(atsfs_layout LINK atsfs_base)
