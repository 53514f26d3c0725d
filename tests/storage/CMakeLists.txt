add_executable(scsi-transcript scsi_transcript.cc)
target_link_libraries(scsi-transcript PRIVATE atsfs_qualify)
