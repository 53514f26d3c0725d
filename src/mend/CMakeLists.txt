atsfs_library(atsfs_mend LINK atsfs_locks atsfs_names atsfs_repair)
