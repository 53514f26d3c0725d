atsfs_library(atsfs_base LINK fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads)
