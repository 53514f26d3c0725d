#include "cluster/slot_rules.h"

#include <gtest/gtest.h>

#include "cluster/heartbeat.h"

namespace atsfs {
namespace {

using enum SlotState;
using enum TakeoverReason;
using enum Decision;

constexpr Incarnation victim{{1}, 5}, us{{2}, 7}, other{{3}, 9}, nobody;
constexpr Key our_key{0xA700};

SlotRecord slot_in(SlotState state, Incarnation recoverer = nobody) {
  return {.state = state, .number = victim.number, .recoverer = recoverer};
}

TEST(SlotRules, WhereAHostMayJoin) {
  EXPECT_TRUE(may_join_in({}, our_key));
  EXPECT_TRUE(may_join_in(slot_in(left), our_key));
  EXPECT_TRUE(may_join_in(slot_in(recovered), our_key));
  EXPECT_FALSE(may_join_in(slot_in(live), our_key));
  EXPECT_FALSE(may_join_in(slot_in(fencing), our_key));
  EXPECT_FALSE(may_join_in({.state = left, .number = UINT32_MAX}, our_key));
  EXPECT_TRUE(may_join_in({.state = left, .number = 1, .key = our_key.value}, our_key));
  EXPECT_FALSE(may_join_in({.state = recovered, .number = 1, .key = our_key.value}, our_key));
}

TEST(SlotRules, ANextLifeKeepsOnlyTheCountOfBlocksAndTheSweep) {
  SlotRecord last = slot_in(recovered, other);
  last.drained = last.mute = last.sweep_due = true;
  last.bulletin = {.used = 42, .hungry = true};
  const SlotRecord next = next_life(last, {.name = "a", .key = our_key}, {});
  EXPECT_EQ(next.state, live);
  EXPECT_EQ(next.number, last.number + 1);
  EXPECT_FALSE(next.recoverer || next.drained || next.mute);
  EXPECT_EQ(next.bulletin, (Bulletin{.used_at_tail = 42, .used = 42, .tidying = true}));
}

TEST(SlotRules, WhoMayBeTheRecoverer) {
  const struct {
    const char* story;
    SlotRecord slot;
    WouldBeRecoverer candidate;
    Decision decision;
  } table[] = {
      {"a silent host", slot_in(live), {us}, write},
      {"it has beaten since", slot_in(live), {.self = us, .slot_has_changed = true}, leave},
      {"which stops no eviction", slot_in(live), {us, evicted, true}, write},
      {"nor its next life", slot_in(live), {us, restarted, true}, write},
      {"it has left", slot_in(left), {us, evicted}, leave},
      {"it is recovered", slot_in(recovered), {.self = us, .may_replace_recoverer = true}, leave},
      {"its slot is reused", {.state = live, .number = victim.number + 1}, {us, evicted}, leave},
      {"we won unseen", slot_in(fencing, us), {.self = us, .may_replace_recoverer = true}, leave},
      {"another may be replaying", slot_in(fencing, other), {us, evicted}, leave},
      {"that one is drained",
       slot_in(fencing, other),
       {.self = us, .may_replace_recoverer = true},
       write},
      {"we have no slot, so this one has no journal", slot_in(fencing, other), {nobody}, write},
  };
  for (const auto& row : table) {
    SCOPED_TRACE(row.story);
    SlotRecord next = row.slot;
    ASSERT_EQ(become_recoverer(next, victim, row.candidate), row.decision);
    if (row.decision == leave) continue;
    EXPECT_TRUE(is_fencing(next, victim));
    EXPECT_EQ(next.recoverer, row.candidate.self);
    EXPECT_FALSE(next.drained);
    EXPECT_EQ(become_recoverer(next, victim, row.candidate), leave) << "it knows its own success";
  }
}

TEST(SlotRules, ATakeoverIsARestartOnlyWhileNoPeerHasHadIt) {
  SlotRecord slot = slot_in(live);
  auto reason_after = [&](Incarnation self, bool is_next_life) {
    const WouldBeRecoverer candidate{
        .self = self, .is_victims_next_life = is_next_life, .may_replace_recoverer = true};
    EXPECT_EQ(become_recoverer(slot, victim, candidate), write);
    return slot.reason;
  };
  EXPECT_EQ(reason_after(us, true), restarted);
  EXPECT_EQ(reason_after(other, true), restarted);
  EXPECT_EQ(reason_after(us, false), stale);
  EXPECT_EQ(reason_after(other, true), stale);
}

TEST(SlotRules, AVictimIsMuteOnlyIfItsSilenceHasLasted) {
  for (bool was_mute : {false, true}) {
    for (bool has_changed : {false, true}) {
      SlotRecord slot = slot_in(live);
      ASSERT_EQ(become_recoverer(slot, victim, {us, evicted, has_changed, was_mute}), write);
      EXPECT_EQ(slot.mute, was_mute && !has_changed);
    }
  }
}

TEST(SlotRules, WhoMayTakeTheLaterSteps) {
  const struct {
    SlotRecord slot;
    Decision marks, yields_or_ends;
  } table[] = {
      {slot_in(fencing, us), write, write},
      {slot_in(fencing, other), write, leave},
      {slot_in(fencing, nobody), write, leave},
      {slot_in(live), leave, leave},
      {slot_in(left), leave, leave},
      {slot_in(recovered, us), leave, leave},
      {{.state = fencing, .number = victim.number + 1, .recoverer = us}, leave, leave},
  };
  for (const auto& row : table) {
    SCOPED_TRACE(&row - table);
    auto once = [&](auto step, auto... more) {
      SlotRecord next = row.slot;
      const Decision decision = step(next, victim, more...);
      EXPECT_EQ(step(next, victim, more...), leave) << "it knows its own success";
      return decision;
    };
    EXPECT_EQ(once(mark_mute), row.marks);
    EXPECT_EQ(once(mark_drained), row.marks);
    EXPECT_EQ(once(yield_takeover, us), row.yields_or_ends);
    EXPECT_EQ(once(mark_recovered, us, 0), row.yields_or_ends);
  }
}

TEST(SlotRules, ARecoveredSlotCountsWhatWasReplayedAndAsksForNothing) {
  SlotRecord slot = slot_in(fencing, us);
  slot.bulletin = {.used_at_tail = 10, .used = 99, .held_blocks = 5, .hungry = true};
  ASSERT_EQ(mark_recovered(slot, victim, us, -3), write);
  EXPECT_EQ(slot.state, recovered);
  EXPECT_EQ(slot.bulletin, (Bulletin{.used_at_tail = 7, .used = 7}));
}

}  // namespace
}  // namespace atsfs
