#include "map/range_lock.h"

#include <gtest/gtest.h>

#include <span>

#include "base/task_group.h"
#include "base/virtual_time.h"

namespace atsfs {
namespace {

class RangeLockTest : public testing::Test {
 protected:
  struct Request {
    uint64_t begin, end;
    bool exclusive;
    Duration length;
    Instant granted{};
  };

  Task<> hold(Request& request) {
    auto locking = request.exclusive ? lock_.exclusive(request.begin, request.end)
                                     : lock_.shared(request.begin, request.end);
    auto ticket = co_await locking;
    request.granted = runtime_.now();
    co_await runtime_.sleep(request.length);
  }

  Task<> hold_all() {
    TaskGroup group(runtime_);
    for (Request& request : requests_) group.spawn(hold(request));
    co_await group.wait_until_fewer_than(1);
  }

  VirtualTime runtime_;
  RangeLock lock_{runtime_, [] {}};
  std::vector<Request> requests_;
};

TEST_F(RangeLockTest, EachWaitsForExactlyTheEarlierOnesInItsWay) {
  for (int count = 0; count < 1000; ++count) {
    const uint64_t begin = runtime_.random() % 100;
    requests_.push_back({begin, begin + 1 + runtime_.random() % 10, runtime_.random() % 3 == 0,
                         1ms * (1 + runtime_.random() % 50)});
  }
  runtime_.run(hold_all());
  for (const Request& request : requests_) {
    Instant due{};
    for (const Request& earlier : std::span(std::as_const(requests_).data(), &request)) {
      const bool overlaps = earlier.begin < request.end && request.begin < earlier.end;
      if (overlaps && (earlier.exclusive || request.exclusive))
        due = std::max(due, earlier.granted + earlier.length);
    }
    ASSERT_EQ(request.granted, due);
  }
}

TEST_F(RangeLockTest, AReleaseWakesOnlyThoseThatMayGoOn) {
  constexpr uint64_t pages = 300;
  for (uint64_t page = 0; page < pages; ++page)
    requests_.push_back({page, page + 1, true, 1ms * (page + 1)});
  requests_.resize(2 * pages, {pages - 1, pages, false, 1ms});
  runtime_.run(hold_all());
  EXPECT_LT(runtime_.steps(), 10 * requests_.size());
}

}  // namespace
}  // namespace atsfs
