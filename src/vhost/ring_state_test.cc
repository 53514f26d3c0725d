#include "vhost/ring_state.h"

#include <gtest/gtest.h>

namespace atsfs::vhost {
namespace {

TEST(RingStamp, IsAsAnOlderDaemonMakesItUntilTheVolumeIsUpgraded) {
  for (uint32_t count : {0, 12, 4094, 4095, 4502, 8189, 8190, 12692}) {
    EXPECT_EQ(stamp_of_hand_over(count, Stamps::older), RingStamp(count % 8190 + 1));
    EXPECT_EQ(stamp_of_pause(count, Stamps::older), RingStamp::paused);
  }
}

}  // namespace
}  // namespace atsfs::vhost
