// Orders the requests to one image. Most share; a discard or a read-modify-write excludes whatever
// overlaps it. Overlapping requests that conflict go in order of arrival.
//
// A request waits behind the latest that is in its way, and then looks on from there. So it passes
// each earlier one once, and is woken once, however many thousands are queued.
//
//   auto ticket = co_await lock.exclusive(begin, end);
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <vector>

#include "base/signal.h"
#include "base/task.h"

namespace atsfs {

class RangeLock {
  struct Range {
    uint64_t begin, end;
    bool exclusive;
    std::vector<Range*> behind{};
    Signal* granted = nullptr;  // while it waits
    uint64_t arrival = 0;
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
      : runtime_(runtime), on_exclusive_(std::move(on_exclusive)), oldest_ended_(runtime) {}

  std::optional<Ticket> try_share_everything() {
    if (exclusive_count_ > 0) return std::nullopt;
    return Ticket(*this, add({0, UINT64_MAX, false}));
  }
  Task<Ticket> shared(uint64_t begin, uint64_t end) { return acquire({begin, end, false}); }
  Task<Ticket> exclusive(uint64_t begin, uint64_t end) { return acquire({begin, end, true}); }
  // Returns when every request that has arrived so far has ended. It holds up no later one.
  Task<> outwait_earlier() {
    const uint64_t last = arrivals_;
    while (!ranges_.empty() && ranges_.front().arrival <= last) co_await oldest_ended_.wait();
  }

 private:
  Position add(Range range) {
    range.arrival = ++arrivals_;
    return ranges_.insert(ranges_.end(), std::move(range));
  }

  Task<Ticket> acquire(Range range) {
    ATSFS_ASSERT(range.begin <= range.end);
    const Position position = add(range);
    exclusive_count_ += range.exclusive;
    if (range.exclusive) on_exclusive_();
    if (queue_before(position, *position)) {
      Signal granted(runtime_);
      position->granted = &granted;
      co_await granted.wait();
    }
    co_return Ticket(*this, position);
  }

  // False if none of those before `end` is in its way.
  bool queue_before(Position end, Range& range) {
    if (exclusive_count_ == 0) return false;
    const auto obstacle =
        std::find_if(std::make_reverse_iterator(end), ranges_.rend(), [&](const Range& earlier) {
          const bool overlaps = earlier.begin < range.end && range.begin < earlier.end;
          return overlaps && (earlier.exclusive || range.exclusive);
        });
    if (obstacle != ranges_.rend()) obstacle->behind.push_back(&range);
    return obstacle != ranges_.rend();
  }

  void release(Position range) {
    ATSFS_ASSERT(exclusive_count_ >= range->exclusive);
    exclusive_count_ -= range->exclusive;
    const std::vector<Range*> waiters = std::move(range->behind);
    const Position next = ranges_.erase(range);
    if (next == ranges_.begin()) oldest_ended_.notify_all();
    for (Range* waiter : waiters) {
      if (!queue_before(next, *waiter)) waiter->granted->notify_one();
    }
  }

  Runtime& runtime_;
  const std::function<void()> on_exclusive_;
  std::list<Range> ranges_;  // granted and waiting, oldest first
  size_t exclusive_count_ = 0;
  uint64_t arrivals_ = 0;
  Signal oldest_ended_;
};

}  // namespace atsfs
