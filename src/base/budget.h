// Bounds the commands and bytes in flight, first come, first served. With none in flight, one
// command of any size fits.
#pragma once

#include <list>

#include "base/signal.h"

namespace atsfs {

struct Load {
  uint64_t commands = 0, bytes = 0;
};

//   if (!budget.try_take(bytes)) co_await budget.take(bytes);
class Budget {
 public:
  Budget(Runtime& runtime, Load limit) : limit_(limit), granted_(runtime) {}

  // Those who wait notice it at the next give_back().
  void set_limit(Load limit) { limit_ = limit; }

  bool try_take(uint64_t bytes) { return waiting_bytes_.empty() && take_if_room(bytes); }

  // Only after try_take() has failed.
  Signal::Waiter take(uint64_t bytes) {
    waiting_bytes_.push_back(bytes);
    return granted_.wait();
  }

  // All who now fit wake in the same turn of the loop, so that their commands leave together.
  void give_back(uint64_t bytes) {
    --taken_.commands, taken_.bytes -= bytes;
    for (; !waiting_bytes_.empty() && take_if_room(waiting_bytes_.front()); granted_.notify_one()) {
      waiting_bytes_.pop_front();
    }
  }

 private:
  bool take_if_room(uint64_t bytes) {
    bool fits = taken_.commands < limit_.commands && taken_.bytes + bytes <= limit_.bytes;
    if (!fits && taken_.commands > 0) return false;
    ++taken_.commands, taken_.bytes += bytes;
    return true;
  }

  Load limit_, taken_;
  std::list<uint64_t> waiting_bytes_;  // in the order of `granted_`'s waiters
  Signal granted_;
};

}  // namespace atsfs
