atsfs_library(atsfs_conversion LINK atsfs_upgrade atsfs_check_scene)
target_compile_definitions(atsfs_conversion PRIVATE
                           ATSFS_OLD_VOLUME="${CMAKE_CURRENT_SOURCE_DIR}/old_volume.txt")

# The crash points run side by side. Under a sanitizer, only those with a power cut.
set_tests_properties(atsfs_conversion_test PROPERTIES ENVIRONMENT "GTEST_FILTER=Conversion.*")
set(cuts 0 1 2 3 4 5 6 7 8 9 10 11)
if(ATSFS_SANITIZE)
  set(cuts 4 10)
endif()
foreach(cut ${cuts})
  add_test(NAME atsfs_conversion_cut_off_${cut}
           COMMAND atsfs_conversion_test --gtest_filter=ConversionCutOff.*/${cut})
endforeach()
