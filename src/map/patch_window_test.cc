#include "map/patch_window.h"

#include <gtest/gtest.h>

#include "base/task_group.h"
#include "base/virtual_time.h"

namespace atsfs {
namespace {

// It runs so many commands at once, and each takes `service`.
struct QueueingArray {
  Task<Result<bool>> command(Duration extra_delay) {
    most_queued = std::max(most_queued, ++queued);
    auto permit = co_await runners.acquire();
    co_await runtime.sleep(service + extra_delay);
    --queued;
    co_return true;
  }
  Task<> send(PatchWindow::Share& share, Duration extra_delay) {
    (void)co_await share.send(command(extra_delay));
  }
  Task<Status> flood(PatchWindow::Share& share, int commands, Duration extra_delay = {}) {
    TaskGroup group(runtime);
    for (int sent = 0; sent < commands; ++sent) group.spawn(send(share, extra_delay));
    co_return co_await group.join();
  }

  Runtime& runtime;
  Semaphore runners;
  Duration service;
  uint32_t queued = 0, most_queued = 0;
};

uint32_t most_queued_at(uint32_t runners, Duration service) {
  VirtualTime time(1);
  PatchWindow window(time);
  PatchWindow::Share share(window);
  QueueingArray array{time, Semaphore(time, runners), service};
  EXPECT_TRUE(time.run(array.flood(share, 1000)));
  return array.most_queued;
}

TEST(PatchWindow, OpensOnAnArrayThatRunsCommandsSideBySide) {
  EXPECT_EQ(most_queued_at(1000, 200us), PatchWindow::widest - PatchWindow::narrowest / 2);
}

TEST(PatchWindow, KeepsTheQueueShortOnOneThatDoesNot) {
  EXPECT_LE(most_queued_at(1, 500us), 20u);
  EXPECT_EQ(most_queued_at(1, 5ms), PatchWindow::narrowest / 2);
}

TEST(PatchWindow, ASmallBurstLeavesRoomForALargerOne) {
  VirtualTime time(1);
  PatchWindow window(time);
  PatchWindow::Share share(window);
  QueueingArray array{time, Semaphore(time, 1000), 1ms};
  for (const int commands : {14, 14, 1}) ASSERT_TRUE(time.run(array.flood(share, commands)));
  array.most_queued = 0;
  ASSERT_TRUE(time.run(array.flood(share, 14)));
  EXPECT_EQ(array.most_queued, 14u);
}

TEST(PatchWindow, LoneCommandsDoNotKeepItOpen) {
  VirtualTime time(1);
  PatchWindow window(time);
  PatchWindow::Share share(window);
  QueueingArray array{time, Semaphore(time, 1000), 1ms};
  ASSERT_TRUE(time.run(array.flood(share, 1000)));
  array.service = 5ms;
  for (int command = 0; command < 250; ++command) ASSERT_TRUE(time.run(array.flood(share, 1)));
  array.most_queued = 0;
  ASSERT_TRUE(time.run(array.flood(share, 14)));
  EXPECT_EQ(array.most_queued, PatchWindow::narrowest / 2);
}

Task<Duration> time_beside_a_stuck_image(Runtime& runtime) {
  PatchWindow window(runtime);
  PatchWindow::Share stuck(window), other(window);
  QueueingArray array{runtime, Semaphore(runtime, 1000), 200us};
  (void)co_await array.flood(stuck, 1000);
  TaskGroup group(runtime);
  group.spawn(array.flood(stuck, 100, 1min));
  co_await runtime.sleep(5s);
  const Instant began = runtime.now();
  (void)co_await array.flood(other, 100);
  const Duration took = runtime.now() - began;
  (void)co_await group.join();
  co_return took;
}

TEST(PatchWindow, AStuckImageHoldsUpNoOther) {
  VirtualTime time(1);
  EXPECT_LT(time.run(time_beside_a_stuck_image(time)), 100ms);
}

}  // namespace
}  // namespace atsfs
