#include "daemon/name_history.h"

#include <gtest/gtest.h>

#include "layout/former_hosts.h"

namespace atsfs {
namespace {

using enum NameHistory::Recorded;

// One test for each row of the table. The joiner is "me".
struct NameHistoryTest : testing::Test {
  NameHistory history{never, 2, std::vector<SlotRecord>(most_slots + 1)};
  NameInUse use{.name = 7, .hosts_keys = {Key{100}, Key{101}}};

  SlotRecord& put(size_t index, SlotState state, std::string name, uint32_t number = 1) {
    return history.slots[index] = {.state = state,
                                   .number = number,
                                   .key = 100 + index,
                                   .machine_id = 100 + index,
                                   .name = name};
  }
  EventRecord& ended(std::string name, uint32_t number) {
    return history.events.emplace_back(EventRecord{
        .victim = {SlotIndex{0}, number}, .recoverer = {SlotIndex{1}, 1}, .victim_name = name});
  }
  void fill_slots(uint32_t lives) {
    put(0, SlotState::live, "other", lives);
    put(1, SlotState::live, "peer");
    for (uint32_t number = 2; number < lives; ++number)
      ended("other", number).recoverer = {SlotIndex{0}, number};
  }
  // Who or what stands in the way.
  std::string verdict() {
    std::string doubt = find_doubt(history, "me", 1, use).value_or("mounts");
    for (const char* word : {"host dead", "host me", "reused", "damaged", "lost"}) {
      if (doubt.contains(word)) return word;
    }
    return doubt;
  }
};

TEST_F(NameHistoryTest, AVolumeThatAlwaysHadTheFeatureNeedsNoEvents) {
  history.recorded = always;
  fill_slots(6);
  ended("dead", 1);
  EXPECT_EQ(verdict(), "mounts");
}

TEST_F(NameHistoryTest, UnmountsRestartsAndCommandsStopNobody) {
  history.host_slots = 5;
  put(0, SlotState::left, "other", 2);
  put(1, SlotState::live, "peer");
  put(2, SlotState::recovered, "gone").reason = TakeoverReason::restarted;
  put(3, SlotState::recovered, "atsfs-tool-1");
  ended("other", 1).reason = TakeoverReason::restarted;
  EXPECT_EQ(verdict(), "mounts");
}

TEST_F(NameHistoryTest, NorDoesAFencedHostThatUsedTheFeature) {
  history.recorded = since_an_upgrade;
  put(0, SlotState::recovered, "dead").features_in_use = Features::of_this_program();
  ended("dead", 1);
  EXPECT_EQ(verdict(), "mounts");
}

TEST_F(NameHistoryTest, AnotherFencedHostStopsAllButThoseWhoSawItWhateverItsName) {
  use.was_used_here = true;
  use.hosts_keys = {Key{101}};
  put(1, SlotState::live, "dead");
  for (const auto recorded : {never, since_an_upgrade}) {
    for (const SlotState state : {SlotState::live, SlotState::fencing, SlotState::recovered}) {
      for (const size_t place : {size_t(0), most_slots}) {
        for (const std::string name : {"dead", "me"}) {
          history.recorded = recorded;
          history.seen = {};
          const SlotRecord& fenced = put(place, state, name);
          EXPECT_EQ(verdict(), "host " + name);
          history.seen.latest[0] = {fenced.number, fenced.key};
          EXPECT_EQ(verdict(), "mounts");
          history.slots[place] = {};
        }
      }
    }
  }
}

TEST_F(NameHistoryTest, AMachineKnowsItsOwnLivesByTheirKeys) {
  const SlotRecord& last = put(0, SlotState::live, "me");
  EXPECT_EQ(verdict(), "host me");
  use.own_keys = {Key{last.key}};
  EXPECT_EQ(verdict(), "mounts");
}

TEST_F(NameHistoryTest, AnOlderVersionRestartsIntoThisOneOnlyWithItsKeyAndItsName) {
  put(1, SlotState::recovered, "dead");
  put(0, SlotState::live, "me", 9).machine_id = 1;
  EXPECT_EQ(verdict(), "host dead");
  use.was_used_here = true;
  EXPECT_EQ(verdict(), "mounts");
  use.hosts_keys.clear();
  EXPECT_EQ(verdict(), "host dead");
}

TEST_F(NameHistoryTest, EachLifeThatItHasNotSeenNeedsAnEvent) {
  put(0, SlotState::live, "dead", 7);
  history.seen.latest[0].number = 6;
  EXPECT_EQ(verdict(), "mounts");
  history.seen.latest[0].number = 5;
  EXPECT_EQ(verdict(), "reused");
  EventRecord& event = ended("dead", 6);
  EXPECT_EQ(verdict(), "host dead");
  history.recorded = since_an_upgrade;
  EXPECT_EQ(verdict(), "reused");
  event.recoverer = event.victim;
  EXPECT_EQ(verdict(), "mounts");
}

TEST_F(NameHistoryTest, NoUnrecordedHostStopsOneThatHasSeenTheFeatureOn) {
  put(0, SlotState::recovered, "dead", 9);
  history.seen.saw_the_feature = true;
  EXPECT_EQ(verdict(), "host dead");  // the LUN has gone back
  history.recorded = since_an_upgrade;
  EXPECT_EQ(verdict(), "mounts");
}

TEST_F(NameHistoryTest, DamageIsNoEmptyRecord) {
  history.recorded = always;
  history.seen.saw_the_feature = true;
  history.is_damaged = true;
  EXPECT_EQ(verdict(), "damaged");
}

TEST_F(NameHistoryTest, ALostRecordStopsAllButThoseWhoHadTheNameAfterIt) {
  history.recorded = always;
  for (const size_t place : {size_t(1), most_slots}) {
    history.slots[place] =
        place == most_slots ? loss_up_to({SlotIndex{1}, 1030}) : SlotRecord{SlotState::left, 1030};
    history.seen.latest[1].number = 6;
    EXPECT_EQ(verdict(), "lost");
    history.seen.latest[1].number = 1030;
    EXPECT_EQ(verdict(), "mounts");
    history.slots[place] = {};
  }
}

}  // namespace
}  // namespace atsfs
