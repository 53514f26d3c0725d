atsfs_library(atsfs_share LINK atsfs_layout SHARDS 6)
