add_executable(scsi-transcript scsi_transcript.cc)
target_link_libraries(scsi-transcript PRIVATE atsfs_qualify)
add_executable(sparse-reader sparse_reader.cc)
target_link_libraries(sparse-reader PRIVATE atsfs_test_support)
