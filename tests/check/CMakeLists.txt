atsfs_library(atsfs_check_scene LINK atsfs_repair atsfs_simulated_cluster GTest::gmock
              TEST_LINK atsfs_aging SHARDS 13)
