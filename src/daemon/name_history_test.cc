#include "daemon/name_history.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

using enum NameHistory::Recorded;

WallTime at(int minute) { return WallTime(std::chrono::minutes(minute)); }

// One test for each row of the table. The joiner is "me", and the fenced host lived from 10 to 20.
struct NameHistoryTest : testing::Test {
  NameHistory history{never, 2, std::vector<SlotRecord>(most_slots + 1)};

  SlotRecord& put(size_t index, SlotState state, std::string name, uint32_t number = 1) {
    return history.slots[index] = {.state = state,
                                   .number = number,
                                   .key = 100 + index,
                                   .machine_id = 100 + index,
                                   .joined = at(10 * number),
                                   .beat_at = at(10 * number + 9),
                                   .name = name};
  }
  EventRecord& ended(std::string name, uint32_t number) {
    return history.events.emplace_back(EventRecord{.victim = {SlotIndex{0}, number},
                                                   .recoverer = {SlotIndex{1}, 1},
                                                   .time = at(10 * number + 10),
                                                   .victim_name = name});
  }
  void fill_slots(uint32_t lives) {
    put(0, SlotState::live, "other", lives);
    put(1, SlotState::live, "peer");
    for (uint32_t number = 2; number < lives; ++number)
      ended("other", number).recoverer = {SlotIndex{0}, number};
  }
  std::string verdict(NameInUse use) {
    return find_unrecorded_host(history, "me", 1, use).value_or("mounts");
  }
  std::string newcomer() { return verdict({.name = 7}); }
  std::string owner_until(int minute) { return verdict({.name = 7, .last_bound = at(minute)}); }
};

TEST_F(NameHistoryTest, AVolumeThatAlwaysHadTheFeatureLacksNoRecord) {
  history.recorded = always;
  fill_slots(6);
  ended("dead", 1);
  EXPECT_EQ(newcomer(), "mounts");
  EXPECT_EQ(owner_until(5), "mounts");
}

TEST_F(NameHistoryTest, UnmountsRestartsAndCommandsStopNobody) {
  history.host_slots = 5;
  put(0, SlotState::left, "other", 2);
  put(1, SlotState::live, "peer");
  put(2, SlotState::recovered, "gone").reason = TakeoverReason::restarted;
  put(3, SlotState::recovered, "atsfs-tool-1");
  ended("other", 1).reason = TakeoverReason::restarted;
  EXPECT_EQ(newcomer(), "mounts");
  EXPECT_EQ(owner_until(5), "mounts");
}

TEST_F(NameHistoryTest, NorDoesAFencedHostThatUsedTheFeature) {
  history.recorded = since_an_upgrade;
  put(0, SlotState::recovered, "dead").features_in_use = Features::of_this_program();
  ended("dead", 1);
  EXPECT_EQ(newcomer(), "mounts");
  EXPECT_EQ(owner_until(5), "mounts");
}

TEST_F(NameHistoryTest, AnotherFencedHostStopsAllButThoseWhoHadTheNameBesideIt) {
  for (const auto recorded : {never, since_an_upgrade}) {
    for (const SlotState state : {SlotState::fencing, SlotState::recovered}) {
      for (const size_t place : {size_t(0), most_slots}) {
        history.recorded = recorded;
        put(place, state, "dead");
        EXPECT_EQ(newcomer(), "dead");
        EXPECT_EQ(owner_until(5), "dead");
        EXPECT_EQ(owner_until(15), "mounts");
        history.slots[place] = {};
      }
    }
  }
}

TEST_F(NameHistoryTest, AKeyAHeartbeatOrAnEventShowsHowLongAMachineHadTheName) {
  put(1, SlotState::recovered, "dead");
  SlotRecord& own = put(0, SlotState::live, "me");
  history.host_slots = 3;
  EXPECT_EQ(owner_until(5), "mounts");
  EXPECT_EQ(newcomer(), "me");
  own.beat_at = at(6);
  EXPECT_EQ(owner_until(5), "dead");
  EXPECT_EQ(verdict({.name = 7, .hosts_keys = {Key{own.key}}, .last_bound = at(5)}), "mounts");
  ended("me", 1);
  EXPECT_EQ(owner_until(5), "mounts");
}

TEST_F(NameHistoryTest, AnOlderHostOnAMapHadTheKernelsName) {
  put(0, SlotState::recovered, "dead");
  EXPECT_EQ(verdict({.name = 7, .is_the_kernels = true}), "dead");
  SlotRecord& own = put(1, SlotState::left, "me");
  EXPECT_EQ(verdict({.name = 7, .is_the_kernels = true}), "mounts");
  own.known_features = Features::of_this_program();
  EXPECT_EQ(verdict({.name = 7, .is_the_kernels = true}), "dead");
}

TEST_F(NameHistoryTest, TheSameHostNameDoesNotMakeASpareTheSameMachine) {
  put(0, SlotState::recovered, "me");
  EXPECT_EQ(newcomer(), "me");
  EXPECT_EQ(owner_until(5), "mounts");
  EXPECT_EQ(verdict({.name = 7, .last_bound = at(5), .last_boot = 100}), "mounts");
  EXPECT_EQ(verdict({.name = 7, .last_bound = at(5), .last_boot = 2}), "me");
  EXPECT_EQ(verdict({.name = 7, .last_bound = at(25), .last_boot = 2}), "mounts");
}

TEST_F(NameHistoryTest, AHostNameThatCameBackStillStopsANewcomer) {
  put(0, SlotState::live, "dead", 2);
  ended("dead", 1);
  EXPECT_EQ(newcomer(), "dead");
  EXPECT_EQ(owner_until(5), "mounts");
  history.recorded = since_an_upgrade;
  EXPECT_EQ(newcomer(), "");
  history.events.clear();
  EXPECT_EQ(newcomer(), "");
}

TEST_F(NameHistoryTest, AMachineThatHasNotedWhatItSawTrustsNoClockAndNoHostName) {
  for (const auto recorded : {never, since_an_upgrade}) {
    for (const std::string name : {"dead", "me"}) {
      history.recorded = recorded;
      history.seen = LivesSeen();
      const SlotRecord& fenced = put(0, SlotState::recovered, name);
      put(1, SlotState::live, "dead");
      EXPECT_EQ(owner_until(99), name);
      history.seen->latest[0] = {fenced.number, fenced.key};
      EXPECT_EQ(owner_until(5), "mounts");
    }
  }
}

TEST_F(NameHistoryTest, ItNeedsAnEventOnlyForEachLifeThatItHasNotSeen) {
  put(0, SlotState::live, "other", 7);
  history.seen = LivesSeen();
  history.seen->latest[0].number = 6;
  EXPECT_EQ(owner_until(5), "mounts");
  history.seen->latest[0].number = 5;
  EXPECT_EQ(owner_until(99), "");
  EventRecord& event = ended("other", 6);
  EXPECT_EQ(owner_until(99), "other");
  event.reason = TakeoverReason::restarted;
  EXPECT_EQ(owner_until(5), "mounts");
}

TEST_F(NameHistoryTest, NothingStopsOneThatHasSeenTheFeatureOn) {
  put(0, SlotState::recovered, "dead", 9);
  history.seen = LivesSeen{.saw_the_feature = true};
  EXPECT_EQ(owner_until(5), "dead");  // the LUN has gone back
  history.recorded = since_an_upgrade;
  EXPECT_EQ(owner_until(5), "mounts");
}

TEST_F(NameHistoryTest, NotesFromBeforeAnOlderVersionRanHereDoNotCount) {
  put(0, SlotState::recovered, "dead");
  put(1, SlotState::left, "me", 9).machine_id = 1;
  history.seen = LivesSeen();
  EXPECT_EQ(owner_until(5), "mounts");
}

TEST_F(NameHistoryTest, ALifeThatLeftNoSlotMayHaveBeenFenced) {
  fill_slots(6);
  for (const std::string name : {"", "dead"}) {
    if (!name.empty()) ended(name, 1);
    history.recorded = never;
    EXPECT_EQ(newcomer(), name);
    EXPECT_EQ(owner_until(5), name);
    EXPECT_EQ(owner_until(35), "mounts");
    history.recorded = since_an_upgrade;
    EXPECT_EQ(newcomer(), "");
    EXPECT_EQ(owner_until(5), "mounts");
    put(most_slots, SlotState::recovered, "me").beat_at = at(5);
    EXPECT_EQ(owner_until(5), name);
    history.slots[most_slots] = {};
  }
  history.events.back().recoverer = history.events.back().victim;
  EXPECT_EQ(newcomer(), "mounts");
}

}  // namespace
}  // namespace atsfs
