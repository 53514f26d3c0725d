atsfs_library(atsfs_names LINK atsfs_image)
