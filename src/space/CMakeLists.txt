atsfs_library(atsfs_space LINK atsfs_redo atsfs_share)
