#include "map/origin_cache.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/event_loop.h"
#include "base/task_group.h"
#include "base/virtual_time.h"

namespace atsfs {
namespace {

constexpr uint64_t bound = 256 * KiB;

uint8_t byte_at(CachedOrigin origin, uint64_t offset) {
  return uint8_t(origin.value * 101 + offset + offset / 251);
}

class OriginCacheTest : public testing::Test {
 protected:
  Task<Status> from_the_array(Runtime& here, CachedOrigin origin, uint64_t offset, Buffers into) {
    Bytes bytes(total_bytes(into));
    bytes_read_ += bytes.size();
    EXPECT_LE(cache_.counts().held_bytes, bound);
    co_await here.sleep(1us * int64_t(here.random() % 200));
    if (bad_offset_ - offset < bytes.size()) co_return fail(Code::io, "a bad sector");
    for (uint64_t index = 0; index < bytes.size(); ++index)
      bytes[index] = byte_at(origin, offset + index);
    scatter(bytes, into);
    co_return ok();
  }

  Task<Status> read(Runtime& here, CachedOrigin origin, uint64_t offset, uint64_t length) {
    Bytes bytes(length);
    const std::array halves{as_iovec(std::span(bytes).first(length / 2)),
                            as_iovec(std::span(bytes).subspan(length / 2))};
    auto array = [&](uint64_t at, Buffers part) { return from_the_array(here, origin, at, part); };
    CO_TRY(co_await cache_.read(here, origin, offset, halves, array));
    for (uint64_t index = 0; index < length; ++index) {
      if (bytes[index] != byte_at(origin, offset + index))
        co_return fail(Code::damaged, "byte {} is wrong", offset + index);
    }
    co_return ok();
  }

  Task<Status> read_at_random(Runtime& here, uint64_t span, int count) {
    TaskGroup reads(here);
    for (int each = 0; each < count; ++each) {
      co_await reads.wait_until_fewer_than(16);
      const uint64_t offset = here.random() % span;
      const uint64_t length = 1 + here.random() % std::min(span - offset, 48 * KiB);
      reads.spawn(read(here, origins_[here.random() % 2], offset, length));
    }
    co_return co_await reads.join();
  }

  VirtualTime world_;
  OriginCache cache_{bound};
  const std::array<CachedOrigin, 2> origins_{cache_.add_origin(), cache_.add_origin()};
  std::atomic<uint64_t> bytes_read_ = 0;
  uint64_t bad_offset_ = UINT64_MAX / 2;
};

TEST_F(OriginCacheTest, OverlappingReadsAtOnceReadEachPageOnce) {
  EXPECT_TRUE(world_.run(read_at_random(world_, bound / 2, 500)));
  EXPECT_EQ(bytes_read_, bound);
}

TEST_F(OriginCacheTest, MoreThanFitsIsRightAndStaysWithinTheBound) {
  EXPECT_TRUE(world_.run(read_at_random(world_, MiB, 2000)));
  EXPECT_TRUE(world_.run(read(world_, origins_[0], 0, 2 * bound)));
}

TEST_F(OriginCacheTest, ABadSectorFailsOnlyTheReadsThatNeedIt) {
  bad_offset_ = 100;
  TaskGroup first(world_), second(world_);
  first.spawn(read(world_, origins_[0], 0, 64 * KiB));
  second.spawn(read(world_, origins_[0], 512, 32 * KiB));
  EXPECT_TRUE(failed_with(world_.run(first.join()), Code::io));
  EXPECT_TRUE(world_.run(second.join()));
  EXPECT_EQ(cache_.counts().held_bytes, 0U);
  bad_offset_ = UINT64_MAX / 2;
  EXPECT_TRUE(world_.run(read(world_, origins_[0], 0, 64 * KiB)));
}

TEST_F(OriginCacheTest, PagesGoWithTheirOriginOrTheirAge) {
  for (const CachedOrigin origin : origins_)
    EXPECT_TRUE(world_.run(read(world_, origin, 0, 64 * KiB)));
  cache_.forget(origins_[0]);
  cache_.expire(world_.now());
  EXPECT_EQ(cache_.counts().held_bytes, 64 * KiB);
  cache_.expire(world_.now() + OriginCache::kept_for);
  EXPECT_EQ(cache_.counts().held_bytes, 0U);
}

TEST_F(OriginCacheTest, ThreadsJoinEachOthersReads) {
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int each = 0; each < 4; ++each) {
    threads.emplace_back([this] {
      EventLoop loop;
      EXPECT_TRUE(loop.run(read_at_random(loop, bound, 1000)));
    });
  }
}

}  // namespace
}  // namespace atsfs
