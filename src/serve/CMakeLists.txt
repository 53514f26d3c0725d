find_package(prometheus-cpp REQUIRED)
atsfs_library(atsfs_serve LINK atsfs_base $<TARGET_NAME_IF_EXISTS:atsfs_device>
              $<TARGET_NAME_IF_EXISTS:atsfs_volume> nlohmann_json::nlohmann_json prometheus-cpp::pull)

add_subdirectory(fuse)
if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/vhost/CMakeLists.txt)
  add_subdirectory(vhost)
endif()
