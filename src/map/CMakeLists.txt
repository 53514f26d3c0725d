atsfs_library(atsfs_map LINK atsfs_lease atsfs_space)
