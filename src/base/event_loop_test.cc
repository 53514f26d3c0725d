#include "base/event_loop.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <thread>

#include "base/file_descriptor.h"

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

// Takes its work from a counter in memory, and answers it in batches.
struct Server final : EventLoop::Watcher, EventLoop::Poller {
  void on_ready(uint32_t) override { ++rings; }
  bool poll() override {
    const bool has_found = taken < offered;
    for (; taken < offered; ++taken) loop.defer(step.set<&Server::serve>(this));
    return has_found;
  }
  bool prepare_to_sleep() override { return taken == offered; }

  void serve() {
    if (unanswered++ == 0) loop.at_end_of_turn(flush.set<&Server::answer>(this));
  }
  void answer() {
    batches.push_back(std::exchange(unanswered, 0));
    answered.notify_all();
  }
  Task<> wait_for_a_batch() { co_await answered.wait(); }

  EventLoop loop;
  Signal answered{loop};
  Callback step, flush;
  std::atomic<int> offered = 0;
  int taken = 0, unanswered = 0, rings = 0;
  std::vector<int> batches;
};

TEST(EventLoop, FlushesOnceAfterAllTheStepsOfATurn) {
  Server server;
  server.loop.add(server);
  server.offered = 5;
  server.loop.run(server.wait_for_a_batch());
  EXPECT_THAT(server.batches, testing::ElementsAre(5));
}

TEST(EventLoop, AWatchedDescriptorWakesItsPollers) {
  Server server;
  const FileDescriptor bell(eventfd(0, EFD_CLOEXEC));
  ASSERT_TRUE(server.loop.watch(bell.number(), EPOLLIN | EPOLLET, server));
  server.loop.add(server);
  const std::jthread client([&] {
    std::this_thread::sleep_for(10ms);
    server.offered = 1;
    eventfd_write(bell.number(), 1);
  });
  server.loop.run(server.wait_for_a_batch());
  while (server.rings == 0) server.loop.poll_once();
  EXPECT_THAT(server.batches, testing::ElementsAre(1));
}

TEST(EventLoop, AStepThatDefersItselfForEverKeepsNoTimerOrFlushWaiting) {
  struct Spinner {
    void spin() { loop.defer(step.set<&Spinner::spin>(this)); }
    EventLoop& loop;
    Callback step{};
  };
  Server server;
  Spinner spinner{server.loop};
  spinner.spin();
  server.loop.schedule(1ms, [&] { server.serve(); });
  server.loop.run(server.wait_for_a_batch());
  EXPECT_THAT(server.batches, testing::ElementsAre(1));
}

TEST(EventLoop, WhatIsForgottenDoesNotRun) {
  Server server;
  server.serve();
  server.loop.forget(server.flush.handle());
  server.loop.run(time_a_sleep(server.loop, 1ms));
  EXPECT_TRUE(server.batches.empty());
}

}  // namespace
}  // namespace atsfs
