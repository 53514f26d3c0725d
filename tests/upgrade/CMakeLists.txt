atsfs_library(atsfs_conversion LINK atsfs_upgrade atsfs_check_scene)
target_compile_definitions(atsfs_conversion PRIVATE
                           ATSFS_OLD_VOLUME="${CMAKE_CURRENT_SOURCE_DIR}/old_volume.txt")

# The crash points run side by side.
set_tests_properties(atsfs_conversion_test PROPERTIES ENVIRONMENT "GTEST_FILTER=Conversion.*")
foreach(cut RANGE 11)
  add_test(NAME atsfs_conversion_cut_off_${cut}
           COMMAND atsfs_conversion_test --gtest_filter=ConversionCutOff.*/${cut})
endforeach()
