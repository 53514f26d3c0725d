add_executable(numbered-blocks numbered_blocks.cc)
target_link_libraries(numbered-blocks PRIVATE Threads::Threads)
