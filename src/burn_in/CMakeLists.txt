atsfs_library(atsfs_burn_in LINK atsfs_daemon)
