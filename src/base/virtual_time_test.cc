#include "base/virtual_time.h"

#include <gmock/gmock.h>

namespace atsfs {
namespace {

using testing::ElementsAre;

Task<int> answer_after(Runtime& runtime, Duration delay) {
  co_await runtime.sleep(delay);
  co_return 42;
}

TEST(VirtualTime, TimersFireByTimeThenByArrivalUnlessCancelled) {
  VirtualTime world;
  std::vector<int> fired;
  world.schedule(2s, [&] { fired.push_back(1); });
  TimerId early = world.schedule(1s, [&] { fired.push_back(2); });
  world.cancel(world.schedule(1s, [&] { fired.push_back(3); }));
  world.schedule(1s, [&] { fired.push_back(4); });
  world.run_for(1s);
  world.schedule(1s, [&] { fired.push_back(5); });
  world.cancel(early);  // has fired; its place has been reused
  world.run_for(1s);
  EXPECT_THAT(fired, ElementsAre(2, 4, 1, 5));
}

TEST(VirtualTime, RunReturnsTheResultAtTheTimeOfTheEnd) {
  VirtualTime world;
  EXPECT_EQ(world.run(answer_after(world, 90s)), 42);
  EXPECT_EQ(world.elapsed(), 90s);
  EXPECT_FALSE(world.run_until([] { return false; }, 10s));
  EXPECT_EQ(world.elapsed(), 100s);
}

TEST(VirtualHost, PauseHoldsWorkButNotTheClock) {
  VirtualTime world;
  VirtualHost host(world);
  Instant start = host.now();
  host.pause();
  world.schedule(30s, [&] { host.resume(); });
  world.run(answer_after(host, 1s));
  EXPECT_EQ(host.now() - start, 30s);
}

TEST(VirtualHost, TimersFollowDriftAndJumps) {
  VirtualTime world;
  VirtualHost host(world);
  host.set_rate(2);
  world.run(answer_after(host, 10s));
  EXPECT_EQ(world.elapsed(), 5s);
  world.schedule(1s, [&] { host.jump_forward(1h); });
  world.run(answer_after(host, 10min));
  EXPECT_EQ(world.elapsed(), 6s);
}

}  // namespace
}  // namespace atsfs
