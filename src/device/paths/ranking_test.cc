#include "device/paths/ranking.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

constexpr Duration quick = 200us;
constexpr Probe punctual{quick}, late{50ms}, unanswered{.was_silent = true};

void pass(Conduct& conduct, uint32_t ticks, const Probe& probe, Duration best = quick) {
  while (ticks-- > 0) {
    conduct.note_tick();
    conduct.note_probe(probe, best);
  }
}

uint32_t ticks_until_forgiven(Conduct& conduct) {
  uint32_t ticks = 0;
  for (; conduct.trouble() != Trouble::none; ++ticks) pass(conduct, 1, punctual);
  return ticks - 1;
}

TEST(Ranking, ADetourIsBetterThanTroubleAndTroubleThanNothing) {
  using enum PortState;
  EXPECT_LT(rank_of(optimised, Trouble::none), rank_of(non_optimised, Trouble::none));
  for (Trouble trouble : {Trouble::slow, Trouble::silent, Trouble::flapping}) {
    EXPECT_LT(rank_of(non_optimised, Trouble::none), rank_of(optimised, trouble));
    EXPECT_LT(rank_of(optimised, trouble), rank_of(non_optimised, trouble));
    EXPECT_LT(rank_of(non_optimised, trouble), Rank::closed);
  }
  for (PortState state : {transitioning, standby, unavailable}) {
    EXPECT_EQ(rank_of(state, Trouble::none), Rank::closed);
  }
}

TEST(Ranking, OneSilentTickIsTrouble) {
  Conduct conduct;
  pass(conduct, 1, unanswered);
  EXPECT_EQ(conduct.trouble(), Trouble::silent);
}

TEST(Ranking, LatenessIsTroubleOnlyIfItLasts) {
  Conduct conduct;
  for (int round = 0; round < 100; ++round) {
    pass(conduct, 4, late);
    pass(conduct, 1, punctual);
    ASSERT_EQ(conduct.trouble(), Trouble::none);
  }
  pass(conduct, 5, late);
  EXPECT_EQ(conduct.trouble(), Trouble::slow);
}

TEST(Ranking, ASlowArrayIsNoSlowPath) {
  Conduct conduct;
  pass(conduct, 100, late, 20ms);
  EXPECT_EQ(conduct.trouble(), Trouble::none);
}

TEST(Ranking, APathIsNotBlamedForTheLoadThatWeGiveIt) {
  Conduct conduct;
  pass(conduct, 100, {300ms, 4 * MiB});
  pass(conduct, 100, {.bytes_ahead = 16 * MiB, .was_silent = true});
  EXPECT_EQ(conduct.trouble(), Trouble::none);
}

TEST(Ranking, OneLossIsNoFlapping) {
  Conduct conduct;
  conduct.note_loss();
  pass(conduct, 61, punctual);
  conduct.note_loss();
  EXPECT_EQ(conduct.trouble(), Trouble::none);
  pass(conduct, 60, punctual);
  conduct.note_loss();
  EXPECT_EQ(conduct.trouble(), Trouble::flapping);
}

TEST(Ranking, ATroubleThatGoesOnIsNeverForgiven) {
  Conduct conduct;
  for (int round = 0; round < 100; ++round) {
    pass(conduct, 2, unanswered);
    pass(conduct, Conduct::first_probation_ticks, punctual);
    ASSERT_EQ(conduct.trouble(), Trouble::silent);
  }
}

TEST(Ranking, EachRelapseDoublesTheProbationUntilAllIsForgotten) {
  Conduct conduct;
  for (uint32_t expected : {15, 30, 60, 120, 240, 240}) {
    pass(conduct, 1, unanswered);
    EXPECT_EQ(ticks_until_forgiven(conduct), expected);
  }
  pass(conduct, Conduct::ticks_to_forget, punctual);
  pass(conduct, 1, unanswered);
  EXPECT_EQ(ticks_until_forgiven(conduct), 15);
}

}  // namespace
}  // namespace atsfs
