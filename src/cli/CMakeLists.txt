pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)

# Commands register themselves from static objects, which a linker would drop from a library.
file(GLOB sources CONFIGURE_DEPENDS *.cc backup/*.cc commands/*.cc move/*.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
add_executable(atsfs ${sources})
target_link_libraries(atsfs PRIVATE atsfs_burn_in atsfs_check atsfs_daemon atsfs_export atsfs_fuse atsfs_qualify
                                    atsfs_repair CLI11::CLI11 PkgConfig::toml)
# Where the package keeps the libraries that Debian's releases do not have in common.
target_link_options(atsfs PRIVATE LINKER:-rpath,/usr/lib/atsfs)

add_custom_target(atsfs_commit BYPRODUCTS commit.h
                  COMMAND ${CMAKE_COMMAND} -DSOURCE=${CMAKE_SOURCE_DIR}
                          -DOUTPUT=${CMAKE_CURRENT_BINARY_DIR}/commit.h
                          -P ${CMAKE_SOURCE_DIR}/cmake/commit.cmake)
add_dependencies(atsfs atsfs_commit)
set_property(SOURCE version.cc PROPERTY INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})

# The data path's functions lie side by side: see journal/cold-wake.md. A name that has gone stale
# costs a little speed and nothing else. bench/hot_functions.py writes the list.
set(hot_functions ${CMAKE_CURRENT_SOURCE_DIR}/hot_functions.txt)
target_link_options(atsfs PRIVATE LINKER:--symbol-ordering-file=${hot_functions}
                                  LINKER:--no-warn-symbol-ordering)
set_property(TARGET atsfs APPEND PROPERTY LINK_DEPENDS ${hot_functions})

add_executable(atsfs_keep_rule_test backup/keep_rule.cc backup/keep_rule_test.cc)
target_link_libraries(atsfs_keep_rule_test PRIVATE atsfs_check GTest::gmock_main)
set_target_properties(atsfs_keep_rule_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_test(NAME atsfs_keep_rule_test COMMAND atsfs_keep_rule_test)
