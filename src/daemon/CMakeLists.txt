pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
atsfs_library(atsfs_daemon LINK atsfs_check atsfs_guest_io PkgConfig::prometheus)
