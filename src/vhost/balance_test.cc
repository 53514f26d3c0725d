#include "vhost/balance.h"

#include <gmock/gmock.h>

namespace atsfs::vhost {
namespace {

using testing::ElementsAre;

std::vector<int> threads_for(std::vector<QueueLoad> queues, const std::vector<bool>& usable) {
  for (QueueLoad& queue : queues) queue.lately = std::max(queue.lately, queue.now);
  std::vector<int> threads;
  for (ThreadId thread : balance(queues, usable)) threads.push_back(thread.value);
  return threads;
}

const std::vector<bool> three_workers(3, true);

TEST(Balance, QuietQueuesStayOnTheCoreAndBusyOnesGetAWorkerEach) {
  EXPECT_THAT(threads_for({{{0}, 0.01}, {{0}, 0.4}, {{0}, 0.5}}, three_workers),
              ElementsAre(0, 2, 1));
}

TEST(Balance, ManyModestQueuesRelieveTheCoreWithFewSessions) {
  const std::vector<int> threads =
      threads_for(std::vector<QueueLoad>(30, {{0}, 0.01}), three_workers);
  EXPECT_LE(std::ranges::count(threads, 0), 20);
  EXPECT_EQ(std::ranges::count(threads, 3), 0);
}

TEST(Balance, AQueueComesHomeOnlyAfterItsPeakHasFaded) {
  EXPECT_THAT(threads_for({{{1}, 0, 0.3}, {{2}, 0, 0.01}}, three_workers), ElementsAre(1, 0));
}

TEST(Balance, AnUnusableWorkerLosesItsQueues) {
  EXPECT_THAT(threads_for({{{1}, 0.5}}, {false, true}), ElementsAre(2));
  EXPECT_THAT(threads_for({{{1}, 0.5}}, {false, false}), ElementsAre(0));
}

TEST(Balance, UnevenWorkersAreLevelledAndNearlyEvenOnesLeftAlone) {
  EXPECT_THAT(threads_for({{{1}, 0.4}, {{1}, 0.3}}, three_workers), ElementsAre(2, 1));
  EXPECT_THAT(threads_for({{{1}, 0.3}, {{1}, 0.32}, {{2}, 0.28}}, {true, true}),
              ElementsAre(1, 1, 2));
}

}  // namespace
}  // namespace atsfs::vhost
