#include "vhost/proxy_polling.h"

#include <gtest/gtest.h>

namespace atsfs::vhost {
namespace {

class ProxyPollingTest : public testing::Test {
 protected:
  bool polls_after_answers(Duration between_them) {
    bool polls = false;
    for (int count = 0; count < 200; ++count)
      polls = polling_.goes_on(now_ += between_them, true, ++answers_);
    return polls;
  }
  bool polls_after(Duration idleness) {
    return polling_.goes_on(now_ += idleness, false, answers_);
  }

  ProxyPolling polling_;
  Instant now_{1s};
  uint32_t answers_ = UINT32_MAX - 100;
};

TEST_F(ProxyPollingTest, ItPollsOnlyForAFastGuestAndStopsSoonAfter) {
  EXPECT_FALSE(polls_after_answers(100us));
  EXPECT_TRUE(polls_after_answers(20us));
  EXPECT_TRUE(polls_after(150us));
  EXPECT_FALSE(polls_after(50us));
  EXPECT_FALSE(polls_after_answers(100us));
}

TEST_F(ProxyPollingTest, ItRestsAfterItHasLostItsCoreButNotAfterASleep) {
  ASSERT_TRUE(polls_after_answers(20us));
  EXPECT_FALSE(polls_after(300us));
  EXPECT_FALSE(polls_after(5ms));
  ASSERT_TRUE(polls_after_answers(20us) && polls_after(1us));
  EXPECT_FALSE(polls_after(5ms));
  EXPECT_FALSE(polls_after_answers(20us));
  EXPECT_FALSE(polls_after(50ms));
  EXPECT_TRUE(polls_after_answers(20us));
}

}  // namespace
}  // namespace atsfs::vhost
