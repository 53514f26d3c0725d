// Orders the requests to one image. Most share; a discard or a read-modify-write excludes whatever
// overlaps it. Overlapping requests that conflict go in order of arrival.
//
//   auto ticket = co_await lock.exclusive(begin, end);
#pragma once

#include <algorithm>
#include <functional>
#include <list>

#include "base/signal.h"
#include "base/task.h"

namespace atsfs {

class RangeLock {
  struct Range {
    uint64_t begin, end;
    bool exclusive;
  };
  using Position = std::list<Range>::iterator;

 public:
  class Ticket {
   public:
    Ticket(RangeLock& lock, Position range) : lock_(&lock), range_(range) {}
    Ticket(Ticket&& other) noexcept
        : lock_(std::exchange(other.lock_, nullptr)), range_(other.range_) {}
    ~Ticket() {
      if (lock_) lock_->release(range_);
    }

   private:
    RangeLock* lock_;
    Position range_;
  };

  // `on_exclusive` is called as each exclusive request arrives.
  RangeLock(Runtime& runtime, std::function<void()> on_exclusive)
      : on_exclusive_(std::move(on_exclusive)), released_(runtime) {}

  std::optional<Ticket> try_share_everything() {
    if (exclusive_count_ > 0) return std::nullopt;
    return Ticket(*this, ranges_.insert(ranges_.end(), {0, UINT64_MAX, false}));
  }
  Task<Ticket> shared(uint64_t begin, uint64_t end) { return acquire({begin, end, false}); }
  Task<Ticket> exclusive(uint64_t begin, uint64_t end) { return acquire({begin, end, true}); }

 private:
  Task<Ticket> acquire(Range range) {
    ATSFS_ASSERT(range.begin <= range.end);
    const Position position = ranges_.insert(ranges_.end(), range);
    exclusive_count_ += range.exclusive;
    if (range.exclusive) on_exclusive_();
    while (must_wait(position)) co_await released_.wait();
    co_return Ticket(*this, position);
  }

  bool must_wait(Position range) {
    if (exclusive_count_ == 0) return false;
    return std::any_of(ranges_.begin(), range, [&](const Range& earlier) {
      const bool overlaps = earlier.begin < range->end && range->begin < earlier.end;
      return overlaps && (earlier.exclusive || range->exclusive);
    });
  }

  void release(Position range) {
    ATSFS_ASSERT(exclusive_count_ >= range->exclusive);
    exclusive_count_ -= range->exclusive;
    ranges_.erase(range);
    released_.notify_all();
  }

  const std::function<void()> on_exclusive_;
  std::list<Range> ranges_;  // granted and waiting, oldest first
  size_t exclusive_count_ = 0;
  Signal released_;
};

}  // namespace atsfs
