#include "base/lookout.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

class LookoutTest : public testing::Test {
 protected:
  // One request, sent `pause` after the last answer. True if the loop then stays awake.
  bool serve_after(Duration pause) {
    lookout_.note_request(now_ += pause);
    lookout_.note_answer(now_ += 1ms);
    return lookout_.expects_request();
  }
  void serve_a_prompt_guest() {
    for (int request = 0; request < 100; ++request) serve_after(100us);
  }

  Lookout lookout_;
  Instant now_;
};

TEST_F(LookoutTest, StaysAwakeForAPromptGuestUntilItsNextRequest) {
  EXPECT_FALSE(serve_after(100us));
  serve_a_prompt_guest();
  EXPECT_TRUE(lookout_.expects_request());
  lookout_.note_request(now_ + 100us);
  EXPECT_FALSE(lookout_.expects_request());
}

TEST_F(LookoutTest, GivesUpWhenTheWindowEnds) {
  serve_a_prompt_guest();
  lookout_.give_up_if_late(now_ + 249us);
  EXPECT_TRUE(lookout_.expects_request());
  lookout_.give_up_if_late(now_ + 250us);
  EXPECT_FALSE(lookout_.expects_request());
}

TEST_F(LookoutTest, SoonStopsForAGuestThatHasSlowedDown) {
  serve_a_prompt_guest();
  int in_vain = 0;
  for (int request = 0; request < 100; ++request) in_vain += serve_after(1ms);
  EXPECT_EQ(in_vain, 5);
}

TEST_F(LookoutTest, NeverStaysAwakeIfOneAnswerInThreeIsNotFollowed) {
  for (int request = 0; request < 300; ++request) {
    EXPECT_FALSE(serve_after(request % 3 == 0 ? 1000us : 100us));
  }
}

TEST_F(LookoutTest, SleepsWhileManyRequestsAreInFlight) {
  serve_a_prompt_guest();
  for (int request = 0; request < 8; ++request) lookout_.note_request(now_);
  EXPECT_FALSE(serve_after(100us));
  lookout_.note_answer(now_);
  EXPECT_TRUE(lookout_.expects_request());
}

// Returns the time of the last answer.
Instant serve_deeply(Lookout& lookout, Duration between_requests) {
  Instant now{};
  for (int request = 0; request < 32; ++request) lookout.note_request(now);
  for (int request = 0; request < 1000; ++request) {
    lookout.note_request(now += between_requests);
    lookout.note_answer(now);
  }
  return now;
}

TEST(Lookout, AWorkerPollsUnderLoadAndStopsSoonAfter) {
  Lookout lookout;
  lookout.poll_under_load();
  const Instant last = serve_deeply(lookout, 10us);
  EXPECT_TRUE(lookout.polls_at(last + 300us));
  EXPECT_FALSE(lookout.polls_at(last + 400us));
  EXPECT_FALSE(lookout.may_be_under_load());
}

TEST(Lookout, RequestsThatNeedTheCoreCountThreefold) {
  for (const auto& [interval, polls] : {std::pair(60us, true), std::pair(100us, false)}) {
    Lookout worker;
    worker.poll_under_load();
    Instant now;
    for (int request = 0; request < 200; ++request) {
      worker.note_request(now += interval);
      worker.note_errands(1);
      worker.note_answer(now);
    }
    EXPECT_EQ(worker.polls_at(now), polls);
  }
}

TEST(Lookout, NeitherTheCoreNorAWorkerWithADeepButSlowQueuePolls) {
  Lookout core, worker;
  worker.poll_under_load();
  EXPECT_FALSE(core.polls_at(serve_deeply(core, 10us)));
  EXPECT_FALSE(worker.polls_at(serve_deeply(worker, 100us)));
}

}  // namespace
}  // namespace atsfs
