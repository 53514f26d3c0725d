#include <gtest/gtest.h>

#include "lease/ticket_rule.h"
#include "mend/file_verdict.h"

namespace atsfs::mend {
namespace {

constexpr Ticket saved{7}, latest{900};
constexpr Tenure its_tenure{5};
constexpr LeaseRecord released{.generation = 1,
                               .in_use = true,
                               .tenure = its_tenure,
                               .last_holder = {42},
                               .ticket = latest,
                               .good = {saved},
                               .good_since = its_tenure};

LeaseRecord mended(const LeaseRecord& old, Tenure written_in) {
  RootPage root;
  root.file = {{3}, 1};
  root.last_writers_tenure = written_in;
  return lease_after({.index = {3}, .root = root, .old_lease = old},
                     InodeRecord{.generation = 1, .linked = true}, 0);
}

TEST(OldLease, KeepsOnlyTicketsThatNoWriteCanHaveOutdated) {
  for (const bool was_held : {false, true}) {
    for (const Tenure written_in : {Tenure{4}, its_tenure, Tenure{6}}) {
      LeaseRecord old = released;
      old.is_abandoned = was_held;
      const LeaseRecord lease = mended(old, written_in);
      const bool is_current = was_held ? written_in < its_tenure : written_in <= its_tenure;
      EXPECT_EQ(is_good(saved, lease, written_in), is_current);
      EXPECT_EQ(lease.ticket == latest, is_current && !was_held);
      EXPECT_GT(lease.last_hold_by_other_than(old.last_holder).tenure, written_in);
    }
  }
}

TEST(OldLease, OfAnotherGenerationGivesNothing) {
  LeaseRecord old = released;
  old.generation = 0;
  EXPECT_FALSE(is_good(saved, mended(old, its_tenure), its_tenure));
}

TEST(OldLease, AReleaseJoinsTheNameThatItHadNotSeen) {
  LeaseRecord named = released;
  named.is_abandoned = true;
  named.good = {};
  named.successor = {{1}, 1};
  const Stamped<LeaseRecord> release{released, {8}}, later{named, {9}};
  for (const auto& joined : {join_copies(release, later), join_copies(later, release)}) {
    EXPECT_EQ(joined.record.successor, named.successor);
    EXPECT_TRUE(is_good(saved, mended(joined.record, its_tenure), its_tenure));
  }
}

}  // namespace
}  // namespace atsfs::mend
