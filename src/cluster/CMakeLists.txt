atsfs_library(atsfs_cluster LINK atsfs_claim)
