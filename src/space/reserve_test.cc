#include "space/reserve.h"

#include <gtest/gtest.h>

#include <set>

namespace atsfs {
namespace {

const DeviceInfo unmapping{.zeroing = Zeroing::unmapping_write_same, .is_thin = true};

Geometry volume_of(uint32_t regions) {
  Geometry geometry;
  geometry.regions = regions;
  geometry.region_blocks = 1024;
  return geometry;
}

uint64_t gib_of(std::optional<uint64_t> asked, const DeviceInfo& lun, uint32_t regions) {
  return Reserve(asked, lun, volume_of(regions)).target_blocks() * block_bytes / GiB;
}

TEST(Reserve, IsBoundedAndAModestShare) {
  EXPECT_EQ(gib_of({}, unmapping, 200 * 1024), 512U);
  EXPECT_EQ(gib_of({}, unmapping, 1024), 64U);
  EXPECT_EQ(gib_of(4096 * GiB, unmapping, 200 * 1024), 512U);
  EXPECT_EQ(gib_of(0, unmapping, 200 * 1024), 0U);
}

TEST(Reserve, IsOffWhereZerosCostSomethingUnlessAskedFor) {
  const DeviceInfo thin{.zeroing = Zeroing::write_same, .is_thin = true};
  EXPECT_EQ(gib_of({}, thin, 1024), 0U);
  EXPECT_EQ(gib_of(8 * GiB, thin, 1024), 8U);
  EXPECT_EQ(gib_of({}, {.zeroing = Zeroing::write_same}, 1024), 64U);
  EXPECT_EQ(gib_of({}, {.zeroing = Zeroing::plain_writes}, 1024), 0U);
}

TEST(Reserve, StripesCoverTheTableOnceAndShareAllOfIt) {
  for (uint32_t regions : {1, 17, 512, 513, 1024, 5000, 204'797, 1 << 20, 1 << 24}) {
    const Reserve reserve({}, unmapping, volume_of(regions));
    std::set<uint32_t> firsts;
    uint64_t covered = 0, shared = 0;
    for (uint32_t step = 0; step < reserve.stripes(); ++step) {
      const Stripe stripe = reserve.stripe(step);
      EXPECT_TRUE(firsts.insert(stripe.first.value).second);
      EXPECT_LE(stripe.regions, reserve_reach);
      covered += stripe.regions;
      shared += stripe.share_blocks;
    }
    EXPECT_EQ(covered, regions);
    EXPECT_EQ(shared, reserve.target_blocks());
  }
}

TEST(RightOfWay, LeavesTheArrayHalfOfItsTimeAndMoreIfOthersQueue) {
  RightOfWay way;
  for (int batch = 0; batch < 8; ++batch) {
    const Duration took = way.batch_blocks() * 1ms;
    EXPECT_EQ(way.note_zeroed(way.batch_blocks(), took), took);
  }
  EXPECT_EQ(way.batch_blocks(), 32U);
  EXPECT_GT(way.note_zeroed(32, 128ms), 1s);
  EXPECT_EQ(way.batch_blocks(), 8U);
}

}  // namespace
}  // namespace atsfs
