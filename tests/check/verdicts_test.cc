// The repair's table of decisions: each row, and what must hold over all of its inputs.
#include "check/repair/verdicts.h"

#include <gtest/gtest.h>

namespace atsfs::check {
namespace {

using Slot = FileState::Slot;
using Lease = FileState::Lease;
using Journal = FileState::Journal;
using Root = FileState::Root;
using Origin = FileState::Origin;

std::vector<FileState> all_states() {
  std::vector<FileState> states(1);
  auto vary = [&]<typename State>(State FileState::* member, State last) {
    for (FileState state : std::exchange(states, {})) {
      for (int value = 0; value <= int(last); ++value) {
        state.*member = State(value);
        states.push_back(state);
      }
    }
  };
  vary(&FileState::slot, Slot::lost);
  vary(&FileState::lease, Lease::lost);
  vary(&FileState::journal, Journal::incomplete);
  vary(&FileState::root, Root::lost);
  vary(&FileState::origin, Origin::lost);
  return states;
}

// A lease that names no writer has no journal, and only a lost one has several.
bool can_occur(FileState state) {
  if (state.lease == Lease::unheld) return state.journal == Journal::silent;
  if (state.lease == Lease::lost) return state.journal != Journal::missing;
  return state.journal != Journal::ambiguous && state.journal != Journal::skipped;
}

// The table says what is safe. This says, from the other side, how a write can be missing.
bool may_lack_a_write(FileState state) {
  const auto [slot, lease, journal, root, origin] = state;
  return root == Root::lost || origin == Origin::doubtful || origin == Origin::lost ||
         lease == Lease::marked || lease == Lease::outdated || journal == Journal::ambiguous ||
         journal == Journal::skipped || journal == Journal::incomplete ||
         (lease == Lease::writing && slot == Slot::lost && journal == Journal::missing) ||
         (lease == Lease::lost && root == Root::anyones && journal == Journal::has_records);
}

TEST(RepairsVerdict, IsRightForEveryState) {
  const std::vector<FileState> states = all_states();
  ASSERT_EQ(states.size(), 2 * 6 * 6 * 3 * 4);
  for (const FileState state : states) {
    const Verdict wanted = !can_occur(state) || may_lack_a_write(state) ? Verdict::set_aside
                           : state.journal == Journal::has_records      ? Verdict::replay
                                                                        : Verdict::keep;
    EXPECT_EQ(verdict_on(state), wanted) << testing::PrintToString(state);
  }
}

}  // namespace
}  // namespace atsfs::check
