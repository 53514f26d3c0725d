#include "daemon/name_history.h"

#include <gtest/gtest.h>

#include "layout/former_hosts.h"

namespace atsfs {
namespace {

// One test for each row of the table. The joiner is "me".
struct NameHistoryTest : testing::Test {
  NameHistory history{true, 2, std::vector<SlotRecord>(most_slots + 1)};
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
    std::string doubt = find_doubt(history, 1, use).value_or("mounts");
    for (const char* word : {"did not record", "damaged", "lost"}) {
      if (doubt.contains(word)) return word;
    }
    return doubt;
  }
};

TEST_F(NameHistoryTest, AVolumeThatAlwaysRecordedNamesNeedsNoEvents) {
  fill_slots(6);
  ended("dead", 1);
  EXPECT_EQ(verdict(), "mounts");
}

TEST_F(NameHistoryTest, AnOlderVolumeStopsAllButThoseWhoHaveHadTheNameSince) {
  history.has_always_recorded_names = false;
  EXPECT_EQ(verdict(), "did not record");
  SlotRecord& own = put(0, SlotState::live, "me");
  own.machine_id = 1;
  EXPECT_EQ(verdict(), "did not record");
  own.initiator = use.name;
  EXPECT_EQ(verdict(), "mounts");
  use.hosts_keys.clear();
  EXPECT_EQ(verdict(), "did not record");
  history.seen.saw_names_recorded = true;
  EXPECT_EQ(verdict(), "mounts");
}

// The table of sessions that no record shows.
struct ByNameTest : NameHistoryTest {
  ByNameTest() { history.forerunners = Forerunners::older_versions; }
  bool is_refused(KeyReach reach = KeyReach::any) {
    return find_doubt_by_name(history, 1, use, reach).has_value();
  }
};

TEST_F(ByNameTest, AnOlderHostThatLeftInSilenceStopsAllButThoseWhoSawIt) {
  history.has_always_recorded_names = false;
  EXPECT_FALSE(is_refused());
  SlotRecord& slot = put(0, SlotState::left, "old");
  EXPECT_TRUE(is_refused(KeyReach::same_port));
  EXPECT_FALSE(is_refused(KeyReach::same_isid));
  history.seen.latest[0] = {slot.number, slot.key};
  EXPECT_FALSE(is_refused());
  history.seen = {};
  slot.known_features = Features::of_the_format();
  EXPECT_FALSE(is_refused());
}

TEST_F(ByNameTest, EachLifeThatItHasNotSeenNeedsTheEventOfARestartOrAPresentUnmount) {
  put(0, SlotState::live, "other", 2);
  EXPECT_TRUE(is_refused());
  EXPECT_FALSE(is_refused(KeyReach::same_port));
  EventRecord& event = ended("old", 1);
  EXPECT_TRUE(is_refused());
  event.reason = TakeoverReason::restarted;
  EXPECT_FALSE(is_refused());
  event.reason = TakeoverReason::stale;
  event.recoverer = event.victim;  // an older release's farewell, which gives no version
  EXPECT_TRUE(is_refused());
  event.victim_version = "0.3.0";
  EXPECT_FALSE(is_refused());
}

TEST_F(ByNameTest, NothingStopsAMachineThatHasHadTheNameSinceOrAVolumeThatWasVouchedFor) {
  put(0, SlotState::live, "other", 2);
  history.seen.saw_older_versions_go = true;
  EXPECT_FALSE(is_refused());
  history.seen = {};
  history.forerunners = Forerunners::none;
  EXPECT_FALSE(is_refused());
}

TEST_F(NameHistoryTest, DamageIsNoEmptyRecord) {
  history.seen.saw_names_recorded = true;
  history.is_damaged = true;
  EXPECT_EQ(verdict(), "damaged");
}

TEST_F(NameHistoryTest, ALostRecordStopsAllButThoseWhoHadTheNameAfterIt) {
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
