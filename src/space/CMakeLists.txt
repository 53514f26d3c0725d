atsfs_library(atsfs_space LINK atsfs_redo)
