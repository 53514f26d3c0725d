pkg_check_modules(nettle REQUIRED IMPORTED_TARGET nettle)
pkg_check_modules(libisal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
atsfs_library(atsfs_device PARTS scsi paths iscsi kernel
              LINK atsfs_base PkgConfig::nettle PkgConfig::libisal PkgConfig::liburing
              TEST_LINK atsfs_san_in_process atsfs_san_iscsi SHARDS 3)
