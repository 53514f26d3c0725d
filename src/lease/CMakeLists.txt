atsfs_library(atsfs_lease LINK atsfs_cluster)
