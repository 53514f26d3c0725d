find_package(OpenSSL REQUIRED COMPONENTS Crypto)
atsfs_library(atsfs_san_iscsi LINK atsfs_san_model OpenSSL::Crypto)
