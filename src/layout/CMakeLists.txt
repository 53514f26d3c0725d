atsfs_library(atsfs_layout LINK atsfs_base)
set_property(SOURCE features.cc PROPERTY COMPILE_DEFINITIONS ATSFS_VERSION="${PROJECT_VERSION}")
