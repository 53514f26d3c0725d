// The load generator must be able to fail, and must not hide a stall.
#include <gtest/gtest.h>

#include "base/virtual_time.h"
#include "bench/load/stream.h"

namespace atsfs::bench {
namespace {

enum class Flaw { none, drops_overwrites, drops_first_writes, leaks_old_bytes, refuses, stalls };

class MemoryDisk final : public Disk {
 public:
  MemoryDisk(Runtime& runtime, const Flaw& flaw) : runtime_(runtime), flaw_(flaw) {}

  Task<Status> read(uint64_t offset, std::span<uint8_t> into) override {
    co_await take_time();
    std::ranges::fill(into, flaw_ == Flaw::leaks_old_bytes ? 1 : 0);
    if (pages_.contains(offset)) std::ranges::copy(pages_[offset], into.begin());
    co_return ok();
  }
  Task<Status> write(uint64_t offset, std::span<const uint8_t> from) override {
    co_await take_time();
    if (flaw_ == Flaw::refuses) co_return fail(Code::not_ready, "try again");
    Flaw dropping = pages_.contains(offset) ? Flaw::drops_overwrites : Flaw::drops_first_writes;
    if (flaw_ != dropping) pages_[offset].assign(from.begin(), from.end());
    co_return ok();
  }
  Task<Status> flush() override {
    ++flushes;
    co_return ok();
  }
  Task<Status> discard(uint64_t offset, uint64_t bytes) override {
    pages_.erase(pages_.lower_bound(offset), pages_.lower_bound(offset + bytes));
    co_return ok();
  }
  bool has_write_cache() const override { return write_cache; }

  bool write_cache = true;
  int flushes = 0;

 private:
  // A stall takes the first 100 ms of each second.
  Task<> take_time() {
    Duration stall = 100ms - runtime_.now().time_since_epoch() % 1s;
    co_await runtime_.sleep(flaw_ == Flaw::stalls && stall > 1ms ? stall : 1ms);
  }

  Runtime& runtime_;
  const Flaw& flaw_;
  std::map<uint64_t, std::vector<uint8_t>> pages_;
};

struct Tally {
  uint64_t answered = 0, slow = 0, missed = 0, wrong = 0;
  bool verified = false;
};

Tally run_with(Flaw wanted) {
  VirtualTime world(1);
  Flaw flaw = Flaw::none;
  CheckedImage image(world, std::make_unique<MemoryDisk>(world, flaw),
                     {.working_blocks = 2, .pages_per_working_block = 128, .fresh_blocks = 4000});
  EXPECT_TRUE(world.run(image.prepare()));
  flaw = wanted;
  Stream stream(world, {&image}, {.rate = 1000, .reads = 1, .overwrites = 1, .first_writes = 1}, 1);
  world.run(stream.run(world.now(), 3s));

  Tally tally{.wrong = stream.outcome().wrong, .verified = bool(world.run(image.verify()))};
  for (const Second& second : stream.outcome().seconds) {
    tally.missed += second.missed;
    for (auto [nanoseconds, count] : second.count_by_nanoseconds) {
      tally.answered += count;
      if (Duration(nanoseconds) > 2ms) tally.slow += count;
    }
  }
  return tally;
}

TEST(Load, KeepsItsRateAndFindsNothingWrongWithAGoodDisk) {
  Tally tally = run_with(Flaw::none);
  EXPECT_NEAR(tally.answered, 3000, 200);
  EXPECT_EQ(tally.missed + tally.slow, 0u);
  EXPECT_TRUE(tally.verified);
}

TEST(Load, FlushesOnlyADiskThatReportsAWriteCache) {
  for (bool write_cache : {false, true}) {
    VirtualTime world(1);
    Flaw flaw = Flaw::none;
    auto owned = std::make_unique<MemoryDisk>(world, flaw);
    MemoryDisk& disk = *owned;
    disk.write_cache = write_cache;
    CheckedImage image(world, std::move(owned),
                       {.working_blocks = 1, .pages_per_working_block = 1});
    Stream stream(world, {&image}, {.depth = 1, .limit = 10, .overwrites = 1, .flushed = 1}, 1);
    world.run(stream.run(world.now(), 1s));
    EXPECT_EQ(disk.flushes, write_cache ? 10 : 0);
  }
}

TEST(Load, ChargesAStallToEveryRequestThatWasDue) {
  EXPECT_NEAR(run_with(Flaw::stalls).slow, 300, 60);
}
TEST(Load, CountsRefusalsAsMisses) { EXPECT_NEAR(run_with(Flaw::refuses).missed, 2000, 200); }
TEST(Load, NoticesALostOverwrite) { EXPECT_GT(run_with(Flaw::drops_overwrites).wrong, 0u); }
TEST(Load, NoticesALostFirstWrite) { EXPECT_FALSE(run_with(Flaw::drops_first_writes).verified); }
TEST(Load, NoticesABlockThatWasNotZeroed) {
  EXPECT_FALSE(run_with(Flaw::leaks_old_bytes).verified);
}

}  // namespace
}  // namespace atsfs::bench
