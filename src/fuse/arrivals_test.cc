#include "fuse/arrivals.h"

#include <gtest/gtest.h>

#include <thread>

namespace atsfs::fuse {
namespace {

using Numbers = std::vector<uint64_t>;
constexpr ThreadId first{1}, second{2}, third{3};

bool finish_read(Arrivals<uint64_t>& arrivals, ThreadId thread, uint64_t number) {
  arrivals.add(number, number);
  return arrivals.end_read(thread);
}

TEST(Arrivals, ARequestWaitsForASlowReadThatMayHaveGotAnEarlierOne) {
  Arrivals<uint64_t> arrivals;
  arrivals.begin_read(first);
  arrivals.begin_read(second);
  EXPECT_FALSE(finish_read(arrivals, second, 4));
  EXPECT_EQ(arrivals.take_ready(), Numbers{});
  EXPECT_TRUE(finish_read(arrivals, first, 2));
  EXPECT_EQ(arrivals.take_ready(), (Numbers{2, 4}));
}

TEST(Arrivals, ARequestWaitsForNoReadThatBeganAfterIt) {
  Arrivals<uint64_t> arrivals;
  arrivals.begin_read(first);
  arrivals.begin_read(second);
  EXPECT_FALSE(finish_read(arrivals, second, 4));
  arrivals.begin_read(third);
  EXPECT_TRUE(finish_read(arrivals, first, 2));
  EXPECT_EQ(arrivals.take_ready(), (Numbers{2, 4}));
}

TEST(Arrivals, ThreadsThatRaceLoseNothingAndKeepTheOrder) {
  constexpr uint64_t count = 20'000;
  Arrivals<uint64_t> arrivals;
  std::atomic<uint64_t> kernel = 0;
  std::mutex core;
  Numbers seen;
  auto read = [&](ThreadId thread) {
    for (uint64_t number = 0; number < count;) {
      arrivals.begin_read(thread);
      number = ++kernel;
      if (number % 1024 == 0) std::this_thread::yield();
      if (number <= count && number % 2 == 0) arrivals.add(number, number);
      if (!arrivals.end_read(thread)) continue;
      std::scoped_lock lock(core);
      std::ranges::copy(arrivals.take_ready(), std::back_inserter(seen));
    }
  };
  {
    const std::jthread threads[] = {std::jthread(read, first), std::jthread(read, second),
                                    std::jthread(read, third)};
  }
  EXPECT_EQ(seen.size(), count / 2);
  EXPECT_TRUE(std::ranges::is_sorted(seen));
}

}  // namespace
}  // namespace atsfs::fuse
