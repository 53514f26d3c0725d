# Commands register themselves from static objects, which a linker would drop from a library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(atsfs ${sources})
target_compile_definitions(atsfs PRIVATE ATSFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(atsfs PRIVATE atsfs_base CLI11::CLI11 nlohmann_json::nlohmann_json)
foreach(library atsfs_device atsfs_volume atsfs_check atsfs_serve atsfs_vhost)
  target_link_libraries(atsfs PRIVATE $<TARGET_NAME_IF_EXISTS:${library}>)
endforeach()
