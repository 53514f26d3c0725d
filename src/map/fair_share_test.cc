#include "map/fair_share.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/task_group.h"
#include "base/virtual_time.h"

namespace atsfs {
namespace {

constexpr Duration service_time = 1ms;

class FairShareTest : public testing::Test {
 protected:
  Task<> command(FairShare& share, uint64_t bytes) {
    auto turn = co_await share.take(bytes);
    ++in_flight_.commands, in_flight_.bytes += bytes;
    co_await runtime_.sleep(service_time);
    --in_flight_.commands, in_flight_.bytes -= bytes;
  }

  // What the first `images` have in flight once their floods have settled.
  Task<Load> flood(size_t images, uint64_t bytes) {
    TaskGroup commands(runtime_);
    for (size_t image = 0; image < images; ++image) {
      for (int count = 0; count < 512; ++count) commands.spawn(command(shares_[image], bytes));
    }
    co_await runtime_.sleep(service_time * 7 / 2);
    const Load settled = in_flight_;
    co_await commands.wait_until_fewer_than(1);
    co_return settled;
  }

  Task<Duration> wait_beside_flood(uint64_t bytes) {
    TaskGroup commands(runtime_);
    for (int count = 0; count < 512; ++count) commands.spawn(command(shares_[0], MiB));
    const Instant start = runtime_.now();
    co_await command(shares_[1], bytes);
    const Duration waited = runtime_.now() - start - service_time;
    co_await commands.wait_until_fewer_than(1);
    co_return waited;
  }

  Task<> rest(Duration time) { co_await runtime_.sleep(time); }

  void SetUp() override {
    for (uint32_t file = 0; file < 4; ++file) shares_.emplace_back(neighbours_, FileIndex{file});
  }

  VirtualTime world_;
  Runtime& runtime_ = world_;
  Neighbours neighbours_{runtime_, 1};
  std::deque<FairShare> shares_;
  Load in_flight_;
};

TEST_F(FairShareTest, AFloodHasLessInFlightOnlyWhileItHasCompany) {
  EXPECT_EQ(world_.run(flood(1, MiB)).bytes, 8 * MiB);
  world_.run(command(shares_[1], 4 * KiB));
  EXPECT_EQ(world_.run(flood(1, MiB)).bytes, 2 * MiB);
  world_.run(rest(10s));
  EXPECT_EQ(world_.run(flood(1, MiB)).bytes, 8 * MiB);
}

TEST_F(FairShareTest, SeveralFloodsTogetherHaveNoMoreCommandsInFlightThanOne) {
  for (size_t images : {1, 2, 4, 1}) EXPECT_EQ(world_.run(flood(images, 4 * KiB)).commands, 64u);
}

TEST_F(FairShareTest, AnImageWithNothingInFlightNeverWaits) {
  EXPECT_EQ(world_.run(wait_beside_flood(4 * KiB)), 0s);
  EXPECT_EQ(world_.run(wait_beside_flood(16 * MiB)), 0s);
}

}  // namespace
}  // namespace atsfs
