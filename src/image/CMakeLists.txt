atsfs_library(atsfs_image LINK atsfs_map atsfs_share)
