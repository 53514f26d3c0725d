#include <gmock/gmock.h>

#include "base/semaphore.h"
#include "base/virtual_time.h"

namespace atsfs {
namespace {

using testing::ElementsAre;

Task<Status> fail_after(Runtime& runtime, Duration delay, Code code) {
  co_await runtime.sleep(delay);
  co_return fail(code, "as asked");
}

Task<> note_wakeup(Signal& signal, Duration limit, int name, std::vector<int>& order) {
  co_await signal.wait_for(limit);
  order.push_back(name);
}

Task<> hold(Runtime& runtime, Semaphore& semaphore, int name, std::vector<int>& order) {
  auto permit = co_await semaphore.acquire();
  order.push_back(name);
  co_await runtime.sleep(1s);
}

Task<int> one() { co_return 1; }

Task<int> count_to(int total) {
  int sum = 0;
  while (sum < total) sum += co_await one();
  co_return sum;
}

TEST(Task, AwaitsThatEndAtOnceUseNoStack) {
  VirtualTime world;
  EXPECT_EQ(world.run(count_to(1'000'000)), 1'000'000);
}

TEST(TaskGroup, JoinWaitsForAllAndReturnsTheFirstFailureOnce) {
  VirtualTime world;
  TaskGroup group(world);
  group.spawn(fail_after(world, 2s, Code::io));
  group.spawn(fail_after(world, 1s, Code::busy));
  EXPECT_TRUE(failed_with(world.run(group.join()), Code::busy));
  EXPECT_EQ(world.elapsed(), 2s);
  EXPECT_TRUE(world.run(group.join()));
}

TEST(Signal, AWaiterThatTimesOutLeavesTheOthersInOrder) {
  VirtualTime world;
  Signal signal(world);
  TaskGroup group(world);
  std::vector<int> order;
  group.spawn(note_wakeup(signal, 9s, 1, order));
  group.spawn(note_wakeup(signal, 1s, 2, order));
  group.spawn(note_wakeup(signal, 9s, 3, order));
  world.run_for(2s);
  signal.notify_all();
  world.run_for(1min);
  EXPECT_THAT(order, ElementsAre(2, 1, 3));
}

TEST(Semaphore, AdmitsItsCountInOrderOfArrival) {
  VirtualTime world;
  Semaphore semaphore(world, 2);
  TaskGroup group(world);
  std::vector<int> order;
  for (int name = 1; name <= 5; ++name) group.spawn(hold(world, semaphore, name, order));
  EXPECT_THAT(order, ElementsAre(1, 2));
  EXPECT_TRUE(world.run(group.join()));
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(world.elapsed(), 3s);
}

}  // namespace
}  // namespace atsfs
