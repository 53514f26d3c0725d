#include "locks/byte_locks.h"

#include <gtest/gtest.h>

#include <random>

namespace atsfs {
namespace {

ByteLock lock_by(uint64_t owner, ByteRange range, bool exclusive = false) {
  return {.range = range, .exclusive = exclusive, .owner = {owner}, .opening = {owner}};
}

TEST(ByteLocks, AgreesWithAModelOfSingleBytes) {
  enum class Held { no, shared, exclusive };
  constexpr uint64_t owners = 3, bytes = 12;
  Held model[owners][bytes] = {};
  ByteLocks locks;
  std::mt19937_64 random(1);
  for (int step = 0; step < 20000; ++step) {
    uint64_t owner = random() % owners, first = random() % bytes;
    ByteRange range{first, first + random() % (bytes - first)};
    Held wanted = Held(random() % 3);
    if (wanted == Held::no) {
      locks.unlock({owner}, range);
    } else {
      bool conflict = false;
      for (uint64_t other = 0; other < owners; ++other) {
        for (uint64_t byte = range.first; other != owner && byte <= range.last; ++byte) {
          conflict |= int(model[other][byte]) + int(wanted) > 2;
        }
      }
      ByteLock lock = lock_by(owner, range, wanted == Held::exclusive);
      ASSERT_EQ(locks.conflict_with(lock).has_value(), conflict) << "step " << step;
      if (conflict) continue;
      locks.lock(lock);
    }
    std::fill(model[owner] + range.first, model[owner] + range.last + 1, wanted);
  }
}

TEST(ByteLocks, QemusBytesAskForLeases) {
  ByteLocks locks;
  locks.lock(lock_by(1, {100, 100}));
  EXPECT_EQ(locks.needs_of({1}).access, Access::none);
  locks.lock(lock_by(1, qemu_forbids_writers));
  EXPECT_EQ(locks.needs_of({1}).access, Access::shared);
  locks.lock(lock_by(1, qemu_writes));
  EXPECT_EQ(locks.needs_of({1}).access, Access::exclusive);
  EXPECT_EQ(locks.needs_of({2}).access, Access::none);
  locks.drop_opening({1});
  EXPECT_EQ(locks.needs_of({1}).access, Access::none);
}

TEST(ByteLocks, AWiderLockAsksForNoLease) {
  ByteLocks locks;
  locks.lock(lock_by(1, every_byte));
  EXPECT_EQ(locks.needs_of({1}).access, Access::none);
}

}  // namespace
}  // namespace atsfs
