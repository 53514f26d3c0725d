add_executable(numbered-blocks numbered_blocks.cc)
target_link_libraries(numbered-blocks PRIVATE Threads::Threads)
add_library(pretend-swap MODULE pretend_swap.cc)
set_target_properties(pretend-swap PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                      PREFIX "" SUFFIX "")
