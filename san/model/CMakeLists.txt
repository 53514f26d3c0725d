atsfs_library(atsfs_san_model LINK atsfs_base)
