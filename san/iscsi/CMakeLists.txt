find_package(OpenSSL REQUIRED COMPONENTS Crypto)
pkg_check_modules(libisal REQUIRED IMPORTED_TARGET libisal)
atsfs_library(atsfs_san_iscsi LINK atsfs_san_model OpenSSL::Crypto PkgConfig::libisal)
