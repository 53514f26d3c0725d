#include "base/convoy.h"

#include <gtest/gtest.h>

#include "base/event_loop.h"

namespace atsfs {
namespace {

struct Destination {
  Task<> arrive(int number) {
    co_await loop.enter();
    arrived.push_back(number);
  }
  std::vector<int> take() {
    loop.context().restart();
    loop.context().poll();
    return std::exchange(arrived, {});
  }

  EventLoop loop;
  TaskGroup tasks{loop};
  std::vector<int> arrived;
};

TEST(Convoy, HoldsWhatIsSentAndThenDeliversItInOrder) {
  std::array<Destination, 2> both;
  {
    const Convoy outer;
    for (int number = 0; number < 5; ++number) {
      const Convoy inner;
      Destination& next = both[number % 2];
      next.tasks.spawn(next.arrive(number));
    }
    EXPECT_TRUE(both[0].take().empty());
  }
  both[0].tasks.spawn(both[0].arrive(5));
  EXPECT_EQ(both[0].take(), (std::vector{0, 2, 4, 5}));
  EXPECT_EQ(both[1].take(), (std::vector{1, 3}));
}

}  // namespace
}  // namespace atsfs
