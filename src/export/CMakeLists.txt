atsfs_library(atsfs_export LINK atsfs_fuse atsfs_vhost)
