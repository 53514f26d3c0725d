#include "cluster/peer.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

using enum SlotState;
using enum Punctuality;

constexpr Deadlines deadlines{.grace = 10s, .stale_window = 30s};  // a tick is a second
constexpr SlotIndex slot{3};

TEST(Peer, WhoseClaimsAreVoid) {
  const struct {
    uint32_t number;
    SlotState state;
    bool drained;
    bool is_being_fenced, is_drained, has_ended;  // of incarnation 5
  } table[] = {
      {5, live, false, false, false, false},
      {5, fencing, false, true, false, false},
      {5, fencing, true, true, true, false},  // its journal has yet to be replayed
      {5, recovered, true, false, true, true},
      {5, left, false, false, true, true},
      {6, live, false, false, true, true},
      {6, fencing, false, false, true, true},
      // Our copy is older than the claim.
      {0, empty, false, false, false, false},
      {4, left, false, false, false, false},
      {4, fencing, true, false, false, false},
      {4, recovered, true, false, false, false},
  };
  for (const auto& row : table) {
    SCOPED_TRACE(&row - table);
    const Peer peer{slot, {.state = row.state, .number = row.number, .drained = row.drained}};
    EXPECT_EQ(peer.shows_being_fenced({slot, 5}), row.is_being_fenced);
    EXPECT_EQ(peer.shows_drained({slot, 5}), row.is_drained);
    EXPECT_EQ(peer.shows_ended({slot, 5}), row.has_ended);
  }
}

TEST(Peer, NobodyHasEnded) {
  const Peer first{.record = {.state = live, .number = 1}};
  EXPECT_TRUE(first.shows_ended({}));
}

TEST(Peer, HowPunctualATickIs) {
  EXPECT_EQ(judge_punctuality(true, 1s, deadlines), punctual);
  EXPECT_EQ(judge_punctuality(false, 0s, deadlines), late);
  EXPECT_EQ(judge_punctuality(true, 1001ms, deadlines), late);
  EXPECT_EQ(judge_punctuality(true, 3333ms, deadlines), late);
  EXPECT_EQ(judge_punctuality(true, 3334ms, deadlines), stalled);
  EXPECT_EQ(judge_punctuality(false, 3334ms, deadlines), stalled);
}

struct Ticks {
  int count;
  Punctuality punctuality = punctual;
  bool follows_a_reset = false;
};

// A live peer that has just been seen to beat, and is then silent.
struct Silence {
  explicit Silence(const std::vector<Ticks>& history) {
    peer.tick(punctual, false, deadlines);
    for (const Ticks& ticks : history) {
      for (int count = 0; count < ticks.count; ++count, now += 1s) {
        peer.tick(ticks.punctuality, ticks.follows_a_reset, deadlines);
      }
    }
  }
  bool is_stale() const { return peer.is_stale(deadlines, now); }

  Peer peer{.slot = slot, .record = {.state = live, .number = 1}, .intact = true};
  Instant now;
};

TEST(Peer, WhoIsStale) {
  const struct {
    const char* story;
    std::vector<Ticks> history;
    bool if_needed, if_not;
  } table[] = {
      {"within the grace", {{9}}, false, false},
      {"past the grace", {{10}}, true, false},
      {"within the window", {{30}}, true, false},
      {"past the window", {{31}}, true, true},
      {"our late ticks do not count", {{9}, {60, late}}, false, false},
      {"nor do they undo any", {{5}, {1, late}, {5}}, true, false},
      {"our stall gives a new grace", {{9}, {1, stalled}, {9}}, false, false},
      {"which ends", {{9}, {1, stalled}, {10}}, true, false},
      {"but none after a whole grace", {{10}, {1, stalled}}, true, false},
      {"and no new window", {{9}, {1, stalled}, {22}}, true, true},
      {"one reset postpones nothing", {{2, punctual, true}, {8}}, true, false},
      {"a storm of them does", {{60, punctual, true}, {5}}, false, false},
      {"until half a grace after it", {{60, punctual, true}, {6}}, true, true},
  };
  for (const auto& row : table) {
    SCOPED_TRACE(row.story);
    Silence silence(row.history);
    EXPECT_EQ(silence.is_stale(), row.if_not);
    silence.peer.is_needed = true;
    EXPECT_EQ(silence.is_stale(), row.if_needed);
  }
}

TEST(Peer, TicksAloneMakeNobodyStale) {
  const Silence silence({{40}});
  EXPECT_FALSE(silence.peer.is_stale(deadlines, silence.peer.changed_at + 9s));
}

TEST(Peer, OnlyALiveHostIsStale) {
  for (SlotState state : {empty, fencing, recovered, left}) {
    Silence silence({{40}});
    silence.peer.record.state = state;
    EXPECT_FALSE(silence.is_stale());
  }
}

TEST(Peer, ASlotThatCannotBeReadIsNotSilent) {
  Silence silence({{9}});
  silence.peer.intact = false;
  silence.peer.tick(punctual, false, deadlines);
  EXPECT_EQ(silence.peer.silent_ticks, 9u);
}

TEST(Peer, ANeedEndsWithAHeartbeatOfItsOrAStallOfOurs) {
  for (bool has_beaten : {true, false}) {
    Silence silence({{20}});
    silence.peer.is_needed = true;
    silence.peer.changed_since_tick = has_beaten;
    silence.peer.tick(has_beaten ? punctual : stalled, false, deadlines);
    EXPECT_FALSE(silence.peer.is_needed);
    EXPECT_FALSE(silence.is_stale());
  }
}

}  // namespace
}  // namespace atsfs
