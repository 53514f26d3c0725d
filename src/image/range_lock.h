// Orders the requests to one image. Most share; a discard or a read-modify-write excludes whatever
// overlaps it. Overlapping requests that conflict go in order of arrival.
#pragma once

#include <list>

#include "base/signal.h"
#include "base/task.h"

namespace atsfs {

class RangeLock {
  struct Range {
    uint64_t begin, end;
    bool exclusive;
  };

 public:
  enum class Mode { shared, exclusive };

  //   RangeLock::Ticket ticket(lock, begin, end, mode);
  //   while (!ticket.is_granted()) co_await ticket.wait();
  class Ticket {
   public:
    Ticket(RangeLock& lock, uint64_t begin, uint64_t end, Mode mode)
        : lock_(lock),
          range_(lock.ranges_.insert(lock.ranges_.end(), {begin, end, mode == Mode::exclusive})) {
      lock_.exclusive_count_ += range_->exclusive;
    }
    Ticket(const Ticket&) = delete;
    ~Ticket() {
      lock_.exclusive_count_ -= range_->exclusive;
      lock_.ranges_.erase(range_);
      lock_.released_.notify_all();
    }

    bool is_granted() const {
      if (lock_.exclusive_count_ == 0) return true;
      for (auto earlier = lock_.ranges_.begin(); earlier != range_; ++earlier) {
        bool overlaps = earlier->begin < range_->end && range_->begin < earlier->end;
        if (overlaps && (earlier->exclusive || range_->exclusive)) return false;
      }
      return true;
    }
    Signal::Waiter wait() { return lock_.released_.wait(); }

   private:
    RangeLock& lock_;
    std::list<Range>::iterator range_;
  };

  explicit RangeLock(Runtime& runtime) : released_(runtime) {}

 private:
  std::list<Range> ranges_;  // granted and waiting, oldest first
  size_t exclusive_count_ = 0;
  Signal released_;
};

}  // namespace atsfs
