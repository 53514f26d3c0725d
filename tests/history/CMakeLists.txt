add_executable(atsfs-guest-relay guest_relay.cc)
target_link_libraries(atsfs-guest-relay PRIVATE atsfs_test_support)
add_executable(atsfs-sprint sprint.cc)
target_include_directories(atsfs-sprint PRIVATE ${PROJECT_SOURCE_DIR})
