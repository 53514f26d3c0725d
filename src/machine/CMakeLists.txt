atsfs_library(atsfs_machine LINK atsfs_lease nlohmann_json::nlohmann_json)
