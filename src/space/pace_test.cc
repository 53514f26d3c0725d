#include "space/pace.h"

#include <gtest/gtest.h>

#include "layout/geometry.h"

namespace atsfs {
namespace {

uint32_t begin_all(Throttle& throttle, bool is_awaited) {
  uint32_t running = 0;
  for (; throttle.allows_another(running, is_awaited); ++running) {
    throttle.note_begun(throttle.batch_blocks());
  }
  return running;
}

TEST(Throttle, OverlapsZeroingsOnlyAsBlocksAreTaken) {
  Throttle throttle(false);
  EXPECT_EQ(begin_all(throttle, false), 1);
  for (int block = 0; block < 16; ++block) throttle.note_taken();
  EXPECT_EQ(begin_all(throttle, false), 4);
  EXPECT_EQ(begin_all(throttle, true), 12);
}

// The first write after a mount waits for a whole batch.
TEST(Throttle, BeginsWithASmallBatch) { EXPECT_EQ(Throttle(true).batch_blocks(), 8); }

TEST(Throttle, BacksOffFromASlowArrayButNeverStops) {
  Throttle throttle(true);
  for (int batch = 0; batch < 10; ++batch) throttle.note_ended(throttle.batch_blocks(), 1ms);
  const uint32_t whole_region = throttle.batch_blocks();
  EXPECT_EQ(whole_region, max_region_blocks);
  for (int batch = 0; batch < 100; ++batch) throttle.note_ended(throttle.batch_blocks(), 90s);
  EXPECT_EQ(begin_all(throttle, true), 1);
  EXPECT_EQ(throttle.batch_blocks(), 8);
  for (int batch = 0; batch < 100; ++batch) throttle.note_ended(throttle.batch_blocks(), 1ms);
  EXPECT_EQ(begin_all(throttle, true), 12);
  EXPECT_EQ(throttle.batch_blocks(), whole_region);
}

TEST(Depth, HoldsASecondOfGrowthWithinItsBoundAndThenRests) {
  Depth depth(100);
  for (int block = 0; block < 300; ++block) depth.note_taken(5s);
  EXPECT_EQ(depth.blocks(), 300);
  for (int block = 0; block < 9000; ++block) depth.note_taken(7s);
  EXPECT_EQ(depth.blocks(), 1600);
  for (Duration now = 7s; now < 1min; now += 1s) depth.decay(now);
  EXPECT_EQ(depth.blocks(), 100);
}

}  // namespace
}  // namespace atsfs
