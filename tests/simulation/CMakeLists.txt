add_subdirectory(checkers)
add_subdirectory(cluster)
atsfs_library(atsfs_simulation PARTS users faults crashes LINK atsfs_simulated_cluster atsfs_check)

file(GLOB scenarios CONFIGURE_DEPENDS scenarios/*.cc)
add_executable(atsfs-sim main.cc ${scenarios})
target_link_libraries(atsfs-sim PRIVATE atsfs_simulation atsfs_guest_io CLI11::CLI11 nlohmann_json::nlohmann_json)
