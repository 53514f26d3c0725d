add_executable(atsfs-guest-relay clients/guest_relay.cc)
target_link_libraries(atsfs-guest-relay PRIVATE atsfs_test_support)
add_executable(atsfs-busy-reader clients/busy_reader.cc)
target_include_directories(atsfs-busy-reader PRIVATE ${PROJECT_SOURCE_DIR})
