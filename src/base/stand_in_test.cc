#include "base/stand_in.h"

#include <gtest/gtest.h>

#include <future>

namespace atsfs {
namespace {

class StandInTest : public testing::Test {
 protected:
  Task<bool> risk(uint32_t party, std::function<void()> call) {
    const bool is_made = co_await stand_in_.risk(party, std::move(call));
    outcomes_.emplace_back(party, is_made);
    co_return is_made;
  }

  // Only the loop can end the call of party 2.
  Task<> block_ahead_of_others() {
    std::promise<void> release;
    const std::future<void> released = release.get_future();
    TaskGroup calls(loop_);
    calls.spawn(record(2, [&] { released.wait(); }));
    calls.spawn(record(3, [] {}));
    while (stand_in_.party_blocked_for(700ms) != 2) co_await loop_.sleep(1ms);
    co_await record(4, [] {});
    release.set_value();
    std::ignore = co_await calls.join();
  }
  Task<> record(uint32_t party, std::function<void()> call) {
    std::ignore = co_await risk(party, std::move(call));
  }

  EventLoop loop_;
  StandIn stand_in_{loop_};
  std::vector<std::pair<uint32_t, bool>> outcomes_;
};

TEST_F(StandInTest, ACallIsMadeOnTheLoopsThreadAlsoAfterTheWatcherHasLeft) {
  for (int round = 0; round < 2; ++round) {
    if (round > 0) std::this_thread::sleep_for(1300ms);
    std::thread::id caller;
    EXPECT_TRUE(loop_.run(risk(round, [&] { caller = std::this_thread::get_id(); })));
    EXPECT_EQ(caller, std::this_thread::get_id());
  }
}

TEST_F(StandInTest, TheLoopGoesOnBesideABlockedCallAndThenBarsItsParty) {
  loop_.run(block_ahead_of_others());
  EXPECT_EQ(outcomes_, (decltype(outcomes_){{3, false}, {4, false}, {2, true}}));
  EXPECT_FALSE(stand_in_.party_blocked_for(0s));
  EXPECT_FALSE(loop_.run(risk(2, [] {})));
  EXPECT_TRUE(loop_.run(risk(3, [] {})));
}

// Each ends at about the moment at which it is found out.
TEST_F(StandInTest, EachCallIsMadeOnceOrNotAtAllHoweverTheHandoverFalls) {
  std::array<int, 90> made{};
  for (uint32_t first = 0; first < made.size(); first += 3) {
    TaskGroup calls(loop_);
    for (uint32_t party = first; party < first + 3; ++party) {
      calls.spawn(record(party, [&made, party] {
        if (party % 3 == 1) std::this_thread::sleep_for(15ms + party * 300us);
        ++made[party];
      }));
    }
    std::ignore = loop_.run(calls.join());
  }
  ASSERT_EQ(outcomes_.size(), made.size());
  for (const auto& [party, is_made] : outcomes_) EXPECT_EQ(made[party], is_made);
}

}  // namespace
}  // namespace atsfs
