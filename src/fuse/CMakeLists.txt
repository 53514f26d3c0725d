pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)
atsfs_library(atsfs_fuse LINK atsfs_guest_io PkgConfig::fuse3)
target_compile_definitions(atsfs_fuse PRIVATE FUSE_USE_VERSION=35)
