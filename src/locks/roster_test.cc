#include "locks/roster.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

Incarnation host(uint16_t number) { return {{number}, 7}; }

size_t ranges_that_fit(uint16_t hosts) {
  Roster roster(LockRecord{});
  Holdings held;
  for (uint64_t byte = 0;; byte += 2) {
    held = held.with({{byte, byte}, false});
    for (uint16_t number = 0; number < hosts; ++number) roster.put({host(number), held});
    const std::optional<LockRecord> record = roster.to_record(1);
    if (!record) return byte / 2;
    EXPECT_EQ(Roster(*record), roster);
  }
}

TEST(Roster, HasTheRoomThatTheDocumentsPromise) {
  EXPECT_EQ(ranges_that_fit(3), 17);
  EXPECT_EQ(ranges_that_fit(48), 6);
  EXPECT_EQ(ranges_that_fit(64), 3);
  EXPECT_EQ(ranges_that_fit(65), 0);
}

TEST(Roster, AHostThatWasServedGoesBehindThoseThatWait) {
  const LockedRange contested{{0, 0}, true}, other{{5, 5}, true};
  Roster roster(LockRecord{});
  roster.put({host(0), Holdings().with(other)});
  roster.put({host(1), {}, {contested}});
  roster.note_served(host(0), other);
  EXPECT_TRUE(roster.waiters_ahead(host(0), contested).empty());
  roster.note_served(host(0), contested);
  EXPECT_EQ(roster.waiters_ahead(host(0), contested).size(), 1);
}

}  // namespace
}  // namespace atsfs
