pkg_check_modules(libiscsi REQUIRED IMPORTED_TARGET libiscsi)
atsfs_library(atsfs_device PARTS scsi paths iscsi kernel
              LINK atsfs_base PkgConfig::libiscsi TEST_LINK atsfs_san_in_process)
