#include "guest/limiter.h"

#include <gtest/gtest.h>

#include "base/task_group.h"
#include "base/virtual_time.h"

namespace atsfs {
namespace {

class LimiterTest : public testing::Test {
 protected:
  Task<> keep_sending(uint64_t bytes, Instant end, uint64_t& sent) {
    while (runtime_.now() < end) {
      const Limiter::Debt debt = limiter_.charge(runtime_.now(), bytes);
      ++sent;
      for (Duration wait; (wait = limiter_.next_wait(debt, runtime_.now())) > 0s;) {
        co_await runtime_.sleep(wait);
      }
    }
  }

  Task<> send_on_lines(std::vector<uint64_t>& sent, uint64_t bytes, Duration time) {
    TaskGroup lines(runtime_);
    for (uint64_t& count : sent) lines.spawn(keep_sending(bytes, runtime_.now() + time, count));
    (void)co_await lines.join();
  }

  // What each line has sent.
  std::vector<uint64_t> flood(size_t lines, uint64_t bytes, Duration time) {
    std::vector<uint64_t> sent(lines);
    world_.run(send_on_lines(sent, bytes, time));
    return sent;
  }

  Task<> rest(Duration time) { co_await runtime_.sleep(time); }

  VirtualTime world_;
  Runtime& runtime_ = world_;
  Limiter limiter_;
};

TEST_F(LimiterTest, TheTighterCapDecides) {
  limiter_.set({.requests = 1000, .bytes = 100 * MiB});
  EXPECT_NEAR(flood(1, 4 * KiB, 10s)[0], 10'100, 1);
  EXPECT_NEAR(flood(1, MiB, 10s)[0], 1010, 1);
}

TEST_F(LimiterTest, ARestEarnsOnlyTheBurst) {
  limiter_.set({.requests = 1000});
  flood(1, 0, 1s);
  world_.run(rest(1h));
  EXPECT_NEAR(flood(1, 0, 1s)[0], 1100, 1);
}

TEST_F(LimiterTest, LinesShareOneCapEvenly) {
  limiter_.set({.requests = 800});
  const std::vector<uint64_t> sent = flood(8, 4 * KiB, 10s);
  EXPECT_NEAR(sent[0], 1080, 2);  // it came first, and had the burst
  for (size_t line = 1; line < sent.size(); ++line) EXPECT_NEAR(sent[line], 1000, 2);
}

TEST_F(LimiterTest, ARequestLargerThanTheCapGoesAndIsPaidFor) {
  limiter_.set({.bytes = MiB});
  EXPECT_EQ(flood(1, 16 * MiB, 100s)[0], 7u);
}

TEST_F(LimiterTest, OnlyAChangeForgivesADebt) {
  limiter_.set({.bytes = 1});
  const Limiter::Debt debt = limiter_.charge(runtime_.now(), UINT64_MAX);
  limiter_.set({.bytes = 1});
  EXPECT_EQ(limiter_.next_wait(debt, runtime_.now() + 1h), Limiter::longest_wait);
  limiter_.set({});
  EXPECT_FALSE(limiter_.is_capped());
  EXPECT_EQ(limiter_.next_wait(debt, runtime_.now()), 0s);
}

TEST(CapsTest, AWordThatIsNotUnderstoodCapsNothing) {
  EXPECT_EQ(decode_caps(encode_caps({UINT64_MAX, 7})), (Caps{UINT64_MAX, 7}));
  EXPECT_EQ(decode_caps("burst=3 bandwidth=9 iops=5k"), (Caps{0, 9}));
  EXPECT_EQ(decode_caps("iops= bandwidth=-1"), Caps{});
}

}  // namespace
}  // namespace atsfs
