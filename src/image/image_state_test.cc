#include "image/image_state.h"

#include <gtest/gtest.h>

#include <set>

namespace atsfs {
namespace {

using enum ImageState;
using States = std::set<ImageState>;

const States all{unleased, loading, reading, tidying, writing, finishing, draining, withdrawing};

// Where a file can get from `start` without entering `avoided`.
States reachable(ImageState start, const States& avoided = {}) {
  States found{start};
  for (size_t round = 0; round < all.size(); ++round) {
    for (auto [from, to] : image_moves) {
      if (found.contains(from) && !avoided.contains(to)) found.insert(to);
    }
  }
  return found;
}

States admitting(bool Admits::* request, Condition condition) {
  States states = all;
  std::erase_if(states,
                [&](ImageState state) { return !(admitted_in(state, condition).*request); });
  return states;
}

TEST(ImageState, NoStateIsADeadEnd) {
  for (ImageState state : all) {
    EXPECT_EQ(reachable(state), all);
    EXPECT_FALSE(may_move(state, state));
  }
}

TEST(ImageState, ALeaseIsGivenUpOnlyAfterADrain) {
  for (ImageState held : admitting(&Admits::reads, Condition::sound)) {
    EXPECT_FALSE(reachable(held, {draining}).contains(withdrawing));
    EXPECT_FALSE(reachable(held, {withdrawing}).contains(unleased));
  }
}

TEST(ImageState, ChangesEndBeforeAnythingElseIsShutOut) {
  EXPECT_EQ(reachable(writing, {finishing}), States{writing});
  EXPECT_FALSE(
      may_move(finishing, writing));  // or a steady writer could put a handoff off for ever
}

TEST(ImageState, ALeaseThatMayBeGoneIsNeverWrittenUnderAgain) {
  for (ImageState next : admitting(&Admits::frees, Condition::sound)) {
    EXPECT_FALSE(may_move(withdrawing, next) || may_move(reading, next));
  }
}

TEST(ImageState, EachRequestIsAdmittedOnlyUnderTheLeaseThatItNeeds) {
  for (Condition usable : {Condition::sound, Condition::orphan}) {
    EXPECT_EQ(admitting(&Admits::changes, usable), States{writing});
    EXPECT_EQ(admitting(&Admits::frees, usable), (States{tidying, writing, finishing}));
    EXPECT_EQ(admitting(&Admits::reads, usable), (States{reading, tidying, writing, finishing}));
  }
}

TEST(ImageState, ADeletedFileIsOnlyFreedAndABrokenOneIsLeftAlone) {
  for (Condition condition :
       {Condition::deleted, Condition::damaged, Condition::unreadable, Condition::unusable}) {
    EXPECT_EQ(admitting(&Admits::reads, condition), States{});
    EXPECT_EQ(admitting(&Admits::changes, condition), States{});
    EXPECT_EQ(admitting(&Admits::frees, condition).empty(), condition != Condition::deleted);
  }
}

}  // namespace
}  // namespace atsfs
