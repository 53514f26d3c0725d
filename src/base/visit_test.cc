#include "base/visit.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/event_loop.h"

namespace atsfs {
namespace {

struct Core {
  Task<> serve() {
    while (!must_stop) {
      ++steps, ++own_steps;
      co_await loop.sleep(200us);
    }
  }
  void stop() {
    must_stop = true;
    thread.join();
  }

  EventLoop loop;
  uint64_t steps = 0, own_steps = 0;  // only the baton guards them
  std::atomic<bool> must_stop = false;
  std::thread thread{[this] { loop.run(serve()); }};
};

// Returns how many steps it took to make so many visits.
Task<uint64_t> make_visits(Core& core, EventLoop& here, int visits) {
  uint64_t steps = 0;
  for (; visits > 0; ++steps) {
    co_await visit(core.loop, here);
    ++core.steps;
    if (Visit::worker() == &here && --visits % 2 == 0) {
      co_await core.loop.yield();
      EXPECT_EQ(Visit::worker(), nullptr) << "what a visitor wakes runs on the core's thread";
    }
    co_await here.enter();
    co_await here.sleep(20us);
  }
  co_return steps;
}

TEST(Visit, ExcludesTheCoreAndOtherVisitors) {
  Core core;
  std::array<EventLoop, 3> workers;
  std::atomic<uint64_t> steps = 0;
  {
    std::vector<std::jthread> threads;
    threads.reserve(workers.size());
    for (EventLoop& here : workers)
      threads.emplace_back([&] { steps += here.run(make_visits(core, here, 300)); });
  }
  core.stop();
  EXPECT_EQ(core.steps, core.own_steps + steps);
}

Task<int> count_visits(Core& core, EventLoop& here) {
  int visits = 0;
  for (int step = 0; step < 50; ++step) {
    co_await visit(core.loop, here);
    visits += Visit::worker() != nullptr;
    co_await here.enter();
    co_await here.sleep(50us);
  }
  co_return visits;
}

TEST(Visit, IsNotMadeByABusyWorker) {
  Core core;
  EventLoop here;
  while (!here.lookout().is_busy()) here.lookout().note_request(here.now());
  EXPECT_EQ(here.run(count_visits(core, here)), 0);
  core.stop();
}

TEST(Visit, IsNotMadeByAWorkerUnderLoad) {
  Core core;
  EventLoop here;
  here.lookout().poll_under_load();
  for (const Instant far = here.now() + 1h; !here.lookout().may_be_under_load();)
    here.lookout().note_request(far);
  EXPECT_EQ(here.run(count_visits(core, here)), 0);
  core.stop();
}

// The loops stay awake for a moment after each crossing, so arrivals meet them in every state.
TEST(Visit, NoArrivalIsLostAsALoopStopsPolling) {
  constexpr int crossings = 3000;
  Core core;
  EventLoop here;
  here.lookout().poll_under_load();
  auto cross_and_return = [](EventLoop& there, EventLoop& worker) -> Task<int> {
    int returns = 0;
    for (; returns < crossings; ++returns) {
      const Instant ends_soon = worker.now() - 400us + 1us * (returns % 100);
      for (int request = 0; request < 128; ++request) worker.lookout().note_request(ends_soon);
      co_await there.enter();
      co_await worker.enter();
    }
    co_return returns;
  };
  EXPECT_EQ(here.run(cross_and_return(core.loop, here)), crossings);
  core.stop();
}

Task<> cross(Core& core, EventLoop& here, int times) {
  for (; times > 0; --times) {
    co_await visit(core.loop, here);
    ++core.steps;
    co_await here.enter();
    EXPECT_TRUE(here.context().get_executor().running_in_this_thread());
  }
}

TEST(Visit, BusyWorkersGetEveryErrandBack) {
  constexpr int depth = 32, times = 50;
  Core core;
  std::array<EventLoop, 3> workers;
  auto work = [&](EventLoop& here) {
    while (!here.lookout().is_busy()) here.lookout().note_request(here.now());
    TaskGroup errands(here);
    for (int errand = 0; errand < depth; ++errand) errands.spawn(cross(core, here, times));
    EXPECT_TRUE(here.run(errands.join()));
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(workers.size());
    for (EventLoop& here : workers) threads.emplace_back(work, std::ref(here));
  }
  core.stop();
  EXPECT_EQ(core.steps, core.own_steps + workers.size() * depth * times);
}

}  // namespace
}  // namespace atsfs
