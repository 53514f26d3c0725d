atsfs_library(atsfs_volume LINK atsfs_mend)
