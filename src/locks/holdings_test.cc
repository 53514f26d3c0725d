#include "locks/holdings.h"

#include <gtest/gtest.h>

#include <random>

namespace atsfs {
namespace {

TEST(Holdings, GivesEachByteItsStrongestLockInTheFewestRanges) {
  constexpr uint64_t bytes = 12;
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    std::vector<LockedRange> locks(random() % 6);
    std::array<int, bytes> strongest{};
    for (LockedRange& lock : locks) {
      const uint64_t first = random() % bytes;
      lock = {{first, first + random() % (bytes - first)}, random() % 3 == 0};
      for (uint64_t byte = first; byte <= lock.range.last; ++byte) {
        strongest[byte] = std::max(strongest[byte], 1 + lock.exclusive);
      }
    }
    std::vector<LockedRange> expected;
    for (uint64_t byte = 0; byte < bytes; ++byte) {
      if (strongest[byte] == 0) continue;
      if (byte == 0 || strongest[byte - 1] != strongest[byte]) {
        expected.push_back({{byte, byte}, strongest[byte] == 2});
      }
      expected.back().range.last = byte;
    }
    ASSERT_EQ(Holdings(locks).ranges(), expected) << "round " << round;
  }
}

TEST(Holdings, KeepsFlockApartFromTheLastByte) {
  const Holdings both = Holdings().with({every_byte, true}).with({flock_byte, true});
  EXPECT_EQ(both.ranges(), (std::vector<LockedRange>{{every_byte, true}, {flock_byte, true}}));
}

}  // namespace
}  // namespace atsfs
