#include "device/paths/window_rule.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

class WindowRuleTest : public testing::Test {
 protected:
  // Sends as many as are admitted, and no more than `most`.
  uint64_t fill(uint64_t bytes, uint64_t most = 1000) {
    uint64_t sent = 0;
    for (; sent < most && rule.admits(bytes, now); ++sent) rule.note_sent(bytes);
    return sent;
  }
  void answer(uint64_t commands, uint64_t bytes, Duration lag = 1ms) {
    for (; commands > 0; --commands) rule.note_ended(bytes), rule.note_answer(bytes, lag, now);
  }
  uint64_t round_trip(uint64_t bytes) {
    const uint64_t sent = fill(bytes);
    now += 1ms;
    answer(sent, bytes);
    return sent;
  }

  WindowRule rule;
  Instant now = Instant() + 1h;
};

TEST_F(WindowRuleTest, BeginsNarrowAndDoublesWithEachRoundTrip) {
  for (uint64_t expected : {1, 2, 4, 8, 16}) EXPECT_EQ(round_trip(MiB), expected);
  now += 1s;
  EXPECT_EQ(round_trip(MiB), 1);
}

TEST_F(WindowRuleTest, ASmallCommandDoesNotWaitForALargeOne) {
  EXPECT_EQ(fill(32 * MiB), 1);
  EXPECT_EQ(fill(4 * KiB), WindowRule::least.commands - 1);
}

TEST_F(WindowRuleTest, KeepsOnePeriodsWorthOnASlowLink) {
  for (int trips = 0; trips < 5; ++trips) round_trip(MiB);
  for (int answers = 0; answers < 100; ++answers) {  // at 10 MiB/s
    fill(MiB);
    now += 100ms;
    answer(1, MiB);
  }
  EXPECT_LE(rule.in_flight().bytes, 5 * MiB);
  EXPECT_GE(rule.in_flight().bytes, 3 * MiB);
}

TEST_F(WindowRuleTest, LateAnswersThatComeTogetherDoNotWidenIt) {
  for (int trips = 0; trips < 3; ++trips) round_trip(MiB);
  EXPECT_EQ(fill(MiB), 8);
  now += 3s;
  answer(8, MiB, 3s);
  EXPECT_EQ(fill(MiB), 2);
}

TEST_F(WindowRuleTest, OnlyAPunctualHeartbeatWidensIt) {
  EXPECT_EQ(fill(MiB), 1);
  rule.note_heartbeat(rule.in_flight(), 1s, now);
  EXPECT_EQ(fill(MiB), 0);
  rule.note_heartbeat(rule.in_flight(), 1ms, now);
  EXPECT_EQ(fill(MiB), 2);
  rule.note_heartbeat(rule.in_flight(), 1ms, now);
  EXPECT_FALSE(rule.admits(MiB, now + 2s));
  rule.note_heartbeat(rule.in_flight(), 1s, now);
  EXPECT_EQ(fill(MiB), 0);
}

TEST_F(WindowRuleTest, StaysBelowWhatAFullArrayHeldAndThenGrowsByOne) {
  fill(512, 16);
  rule.note_full(16, now);
  EXPECT_EQ(rule.limit(now).commands, 12);
  answer(16, 512);
  for (uint64_t expected : {13, 14, 15}) EXPECT_EQ(round_trip(512), expected);
}

TEST_F(WindowRuleTest, CountsNothingOnceItIsWideOpenButOnlyForAPeriod) {
  for (int trips = 0; trips < 5; ++trips) round_trip(4 * KiB);
  EXPECT_GT(rule.wide_open_until(false), now);
  EXPECT_LT(rule.wide_open_until(false), now + 400ms);
  EXPECT_LT(rule.wide_open_until(true), now);
  rule.note_full(WindowRule::widest.commands, now);
  EXPECT_LT(rule.wide_open_until(false), now);
}

}  // namespace
}  // namespace atsfs
