#include "base/brief_mutex.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace atsfs {
namespace {

TEST(BriefMutex, ExcludesAndWakesThoseThatSleep) {
  constexpr int threads = 8, rounds = 2000;
  BriefMutex mutex;
  int count = 0;
  std::vector<std::jthread> all;
  all.reserve(threads);
  for (int thread = 0; thread < threads; ++thread) {
    all.emplace_back([&] {
      for (int round = 0; round < rounds; ++round) {
        const std::scoped_lock lock(mutex);
        const int before = count;
        if (round % 200 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
        count = before + 1;
      }
    });
  }
  all.clear();
  EXPECT_EQ(count, threads * rounds);
  EXPECT_TRUE(mutex.try_lock());
  EXPECT_FALSE(mutex.try_lock());
  mutex.unlock();
}

}  // namespace
}  // namespace atsfs
