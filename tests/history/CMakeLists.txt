# A daemon knows an arriving guest by this name and by -incoming.
add_executable(qemu-system-relay clients/guest_relay.cc)
target_link_libraries(qemu-system-relay PRIVATE atsfs_test_support)
add_executable(atsfs-busy-reader clients/busy_reader.cc)
target_include_directories(atsfs-busy-reader PRIVATE ${PROJECT_SOURCE_DIR})
