atsfs_library(atsfs_claim LINK atsfs_layout)
