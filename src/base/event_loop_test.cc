#include "base/event_loop.h"

#include <gmock/gmock.h>

namespace atsfs {
namespace {

Task<Duration> time_a_sleep(Runtime& runtime, Duration delay) {
  Instant start = runtime.now();
  co_await runtime.yield();
  co_await runtime.sleep(delay);
  co_return runtime.now() - start;
}

TEST(EventLoop, TimersFireInOrderAndNeverEarlyUnlessCancelled) {
  EventLoop loop;
  std::vector<int> fired;
  loop.schedule(1h, [&] { fired.push_back(0); });
  loop.schedule(1ms, [&] { fired.push_back(1); });
  loop.cancel(loop.schedule(2ms, [&] { fired.push_back(2); }));
  loop.schedule(3ms, [&] { fired.push_back(3); });
  EXPECT_GE(loop.run(time_a_sleep(loop, 5ms)), 5ms);
  EXPECT_THAT(fired, testing::ElementsAre(1, 3));
}

TEST(EventLoop, ServesTimersWhileItStaysAwakeAndThenGivesUp) {
  EventLoop loop;
  const Instant answered = loop.now() + 2ms;
  for (int request = 0; request < 100; ++request) {
    loop.lookout().note_request(answered);
    loop.lookout().note_answer(answered);
  }
  ASSERT_TRUE(loop.lookout().expects_request());
  bool fired = false;
  loop.schedule(1ms, [&] { fired = true; });
  loop.run(time_a_sleep(loop, 50ms));
  EXPECT_TRUE(fired);
  EXPECT_FALSE(loop.lookout().expects_request());
}

}  // namespace
}  // namespace atsfs
