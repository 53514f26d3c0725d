atsfs_library(atsfs_export LINK atsfs_vhost)
