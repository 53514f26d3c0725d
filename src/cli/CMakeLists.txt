pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)

# Commands register themselves from static objects, which a linker would drop from a library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(atsfs ${sources})
target_compile_definitions(atsfs PRIVATE ATSFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(atsfs PRIVATE atsfs_fuse atsfs_qualify CLI11::CLI11 PkgConfig::systemd
                                    PkgConfig::toml)
foreach(library atsfs_check atsfs_repair atsfs_vhost)
  target_link_libraries(atsfs PRIVATE $<TARGET_NAME_IF_EXISTS:${library}>)
endforeach()
if(NOT TARGET atsfs_volume)
  target_link_options(atsfs PRIVATE LINKER:--unresolved-symbols=ignore-all)
endif()
