#include "fuse/user_quota.h"

#include <gtest/gtest.h>

#include <list>

namespace atsfs::fuse {
namespace {

using Kind = UserQuota::Kind;
constexpr uint32_t root = 0, greedy = 1000, other = 1001;

TEST(UserQuota, BoundsAUsersOpeningsOfAllFilesUntilTheyEnd) {
  UserQuota quota;
  std::list<UserQuota::Charges> files;
  while (!quota.is_used_up(greedy, Kind::opening)) {
    UserQuota::Charges& file = files.emplace_back(quota);
    while (!file.is_used_up(greedy, Kind::opening)) file.add(greedy, Kind::opening);
    file.recount(ByteLocks());
  }
  EXPECT_EQ(files.size(), 8);
  EXPECT_FALSE(files.front().is_used_up(other, Kind::opening));
  files.pop_back();
  EXPECT_FALSE(quota.is_used_up(greedy, Kind::opening));
}

TEST(UserQuota, BoundsQemusLocksOfOneFileAndOfAll) {
  ByteLocks locks;
  for (uint64_t owner = 0; owner < 4096; ++owner) {
    locks.lock({.range = qemu_reads, .owner = {owner}, .user = greedy});
  }
  UserQuota quota;
  std::list<UserQuota::Charges> files;
  for (int file = 0; file < 8; ++file) {
    EXPECT_FALSE(quota.is_used_up(greedy, Kind::qemus_lock));
    files.emplace_back(quota).recount(locks);
    EXPECT_TRUE(files.back().is_used_up(greedy, Kind::qemus_lock));
  }
  EXPECT_TRUE(quota.is_used_up(greedy, Kind::qemus_lock));
  EXPECT_FALSE(quota.is_used_up(greedy, Kind::lock));
  files.back().recount(ByteLocks());
  EXPECT_FALSE(files.back().is_used_up(greedy, Kind::qemus_lock));
}

TEST(UserQuota, AUserHasAThirdOfAMillionEntriesWalkedInASecond) {
  UserQuota quota;
  const Instant began{1h};
  int64_t entries = 0;
  for (Instant now = began; now < began + 10s; entries += 5000) {
    now += quota.take_turn(greedy, 5000, now);
  }
  EXPECT_EQ(entries, 3'400'000);  // with those of the first burst
}

TEST(UserQuota, CallsOnACrowdedFileWaitAndNoOthers) {
  UserQuota quota;
  const Instant now{1h};
  for (int call = 0; call < 50; ++call) EXPECT_EQ(quota.take_turn(greedy, 1250, now), 0s);
  Duration wait{};
  for (int call = 0; call < 1000; ++call) wait = quota.take_turn(greedy, 6000, now);
  EXPECT_GT(wait, 2s);
  EXPECT_EQ(quota.take_turn(greedy, 20, now), 0s);
  EXPECT_EQ(quota.take_turn(other, 6000, now), 0s);
  EXPECT_EQ(quota.take_turn(root, 6000, now), 0s);
  EXPECT_EQ(quota.take_turn(greedy, 6000, now + wait + 1s), 0s);
}

}  // namespace
}  // namespace atsfs::fuse
