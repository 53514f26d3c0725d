atsfs_library(atsfs_redo LINK atsfs_cluster)
