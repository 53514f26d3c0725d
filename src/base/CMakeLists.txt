atsfs_library(atsfs_base LINK fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads)
# See event_loop.cc.
target_link_options(atsfs_base INTERFACE LINKER:--wrap=epoll_wait LINKER:--undefined=__wrap_epoll_wait)
