atsfs_library(atsfs_serve LINK atsfs_base nlohmann_json::nlohmann_json)

if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/vhost/CMakeLists.txt)
  add_subdirectory(vhost)
endif()
