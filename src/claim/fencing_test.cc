// What the two ways of fencing do to a LUN is tested in the simulation.
#include "claim/fencing.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

const Fencing& by_reservations() { return Fencing::of({}); }
const Fencing& by_waiting() { return Fencing::of({.timed_fencing = true}); }

TEST(Fencing, TheSuperblockChooses) {
  EXPECT_TRUE(by_reservations().keeps_a_reservation());
  EXPECT_FALSE(by_waiting().keeps_a_reservation());
}

TEST(Fencing, WhichDeadlinesCanRunSideBySide) {
  const struct {
    Deadlines one, other;
    bool with_keys, by_waiting;
  } table[] = {
      {{15s, 120s}, {15s, 15s}, true, true},    // only the window differs
      {{15s, 120s}, {8s, 120s}, true, false},   // both beat once a second
      {{15s, 120s}, {7s, 120s}, false, false},  // one beats faster
      {{2s, 120s}, {2s, 10s}, true, true},
  };
  for (const auto& row : table) {
    SCOPED_TRACE(&row - table);
    EXPECT_EQ(by_reservations().have_one_pace(row.one, row.other), row.with_keys);
    EXPECT_EQ(by_waiting().have_one_pace(row.one, row.other), row.by_waiting);
  }
}

}  // namespace
}  // namespace atsfs
