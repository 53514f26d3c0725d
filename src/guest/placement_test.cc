#include "guest/placement.h"

#include <gmock/gmock.h>

namespace atsfs {
namespace {

using testing::ElementsAre;

constexpr size_t max_workers = 8;

std::vector<int> threads_for(std::vector<QueueLoad> queues, Threads usable,
                             const MountLoad& mount = {}) {
  for (QueueLoad& queue : queues) queue.lately = std::max(queue.lately, queue.now);
  std::vector<int> threads;
  for (ThreadId thread : place(queues, mount, max_workers, usable).queues)
    threads.push_back(thread.value);
  return threads;
}

constexpr Threads three_workers = 0b1110, every_worker = 0b1'1111'1110;

TEST(Placement, BusyQueuesGetAWorkerEachAndQuietOnesStayApartFromThem) {
  EXPECT_THAT(threads_for({{{0}, 0.01}, {{0}, 0.4}, {{0}, 0.5}}, three_workers),
              ElementsAre(3, 2, 1));
  EXPECT_THAT(threads_for({{{0}, 0.01}, {{0}, 0.4}, {{0}, 0.5}}, 0b110), ElementsAre(0, 2, 1));
  EXPECT_THAT(threads_for({{{1}, 0.01}, {{2}, 0.4}, {{1}, 0.5}}, 0b110), ElementsAre(0, 2, 1));
}

TEST(Placement, OneRequestDoesNotMoveAQueue) {
  EXPECT_THAT(threads_for({{{0}, 0.0008}, {{0}, 0.0016}}, three_workers), ElementsAre(0, 1));
}

TEST(Placement, ManyModestQueuesRelieveTheCoreWithFewSessions) {
  const std::vector<int> threads =
      threads_for(std::vector<QueueLoad>(30, {{0}, 0.01}), every_worker);
  EXPECT_EQ(std::ranges::count(threads, 0), 0);
  EXPECT_EQ(std::ranges::max(threads), 3);
}

TEST(Placement, AQueueComesHomeOnlyAfterItsPeakHasFaded) {
  EXPECT_THAT(threads_for({{{1}, 0, 0.3}, {{2}, 0, 0.01}, {{2}, 0, 0.00001}}, three_workers),
              ElementsAre(1, 2, 0));
}

TEST(Placement, AnUnusableWorkerLosesItsQueues) {
  EXPECT_THAT(threads_for({{{1}, 0.5}}, 0b100), ElementsAre(2));
  EXPECT_THAT(threads_for({{{1}, 0.5}}, 0), ElementsAre(0));
}

TEST(Placement, UnevenWorkersAreLevelledAndNearlyEvenOnesLeftAlone) {
  EXPECT_THAT(threads_for({{{1}, 0.4}, {{1}, 0.3}}, three_workers), ElementsAre(2, 1));
  EXPECT_THAT(threads_for({{{1}, 0.3}, {{1}, 0.32}, {{2}, 0.28}}, 0b110), ElementsAre(1, 1, 2));
}

TEST(Placement, BusyRingsSpreadOutAndNoRingGoesToTheCore) {
  auto ring = [](double load) { return QueueLoad{.thread = {1}, .now = load, .is_a_ring = true}; };
  const std::vector<int> threads = threads_for(std::vector(16, ring(0.1)), every_worker);
  for (int worker = 1; worker <= 8; ++worker) EXPECT_EQ(std::ranges::count(threads, worker), 2);
  EXPECT_THAT(threads_for({ring(0), ring(0.001), ring(0.5)}, every_worker), ElementsAre(1, 2, 1));
  EXPECT_THAT(threads_for({ring(0.001), ring(0.5)}, 0), ElementsAre(1, 1));
}

MountReaders readers_for(ThreadLoad load, Threads usable = every_worker) {
  return place({}, {.lately = load}, max_workers, usable).mount;
}

TEST(Placement, TheCoreReadsAQuietMountAndAWorkerEachFortyRequestsOfABusyOne) {
  EXPECT_EQ(readers_for({.cpu = 0.9, .depth = 40}), (MountReaders{0b1, 1}));
  EXPECT_EQ(readers_for({.depth = 41}), (MountReaders{0b110, 1}));
  EXPECT_EQ(readers_for({.depth = 161}), (MountReaders{0b11'1110, 3}));
  EXPECT_EQ(readers_for({.depth = 9000}), (MountReaders{every_worker, 4}));
}

TEST(Placement, MoreThreadsWaitForLargeRequests) {
  EXPECT_EQ(readers_for({.depth = 160, .large_depth = 120}), (MountReaders{0b1'1110, 3}));
  EXPECT_EQ(readers_for({.depth = 160, .large_depth = 160}, 0b110), (MountReaders{0b110, 2}));
}

TEST(Placement, TheCoreGoesOnReadingUnlessTwoWorkersCan) {
  EXPECT_EQ(readers_for({.depth = 80}, 0b1'1100), (MountReaders{0b1100, 1}));
  EXPECT_EQ(readers_for({.depth = 80}, 0b100), (MountReaders{0b101, 1}));
  EXPECT_EQ(readers_for({.depth = 80}, 0), (MountReaders{0b1, 1}));
}

TEST(Placement, TheMountGetsNoWorkerForABurstAndKeepsThemThroughAPause) {
  MountLoad mount;
  auto has_workers_after = [&](int intervals, double depth) {
    while (intervals-- > 0) mount.update({.depth = depth}, MountLoad::interval);
    return !place({}, mount, max_workers, every_worker).mount.threads[the_core.value];
  };
  EXPECT_FALSE(has_workers_after(4, 80));
  EXPECT_FALSE(mount.is_quiet());
  EXPECT_FALSE(has_workers_after(1, 40));
  EXPECT_TRUE(mount.is_quiet());
  EXPECT_FALSE(has_workers_after(4, 80));
  EXPECT_TRUE(has_workers_after(1, 80));
  EXPECT_TRUE(has_workers_after(6, 0));
  EXPECT_FALSE(has_workers_after(1, 0));
  EXPECT_TRUE(mount.is_quiet());
}

TEST(Placement, QueuesAvoidTheMountsReaders) {
  const MountLoad on_two_workers{.lately = {.cpu = 0.6, .depth = 80}};
  EXPECT_THAT(threads_for({{{0}, 0.4}}, three_workers, on_two_workers), ElementsAre(3));
  const MountLoad on_the_core{.lately = {.cpu = 0.3, .depth = 32}};
  EXPECT_THAT(threads_for({{{0}, 0.01}}, three_workers, on_the_core), ElementsAre(1));
}

TEST(Placement, TheMountAddsWorkersWithoutQueuesFirstAndKeepsThoseThatItHas) {
  const QueueLoad queues[] = {{{1}, 0.5, 0.5}, {{2}, 0.3, 0.3}};
  MountLoad mount{.lately = {.depth = 80}};
  EXPECT_EQ(place(queues, mount, max_workers, every_worker).mount.threads, 0b1'1000);
  EXPECT_EQ(place(queues, mount, max_workers, three_workers).mount.threads, 0b1100);
  mount.readers.threads = 0b110;
  EXPECT_EQ(place(queues, mount, max_workers, every_worker).mount.threads, 0b110);
}

}  // namespace
}  // namespace atsfs
