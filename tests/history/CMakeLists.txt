add_executable(atsfs-guest-relay guest_relay.cc)
target_link_libraries(atsfs-guest-relay PRIVATE atsfs_test_support)
