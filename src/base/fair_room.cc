#include "base/fair_room.h"

namespace atsfs {

Task<FairRoom::Place> FairRoom::enter(uint64_t party, uint64_t amount) {
  ATSFS_ASSERT(amount > 0 && amount <= size_);
  Line& line = lines_[party];
  const bool is_next =
      line.waiters.empty() && (waiting_.empty() || line.held < waiting_.begin()->second->held);
  if (is_next && has_room(line, amount)) {
    line.held += amount;
    held_ += amount;
  } else {
    Waiter waiter{amount, Signal(runtime_)};
    if (line.waiters.empty()) line.ticket = ++tickets_;
    line.waiters.push_back(&waiter);
    waiting_.emplace(line.rank(), &line);
    co_await waiter.admitted.wait();
  }
  co_return Place(this, {party, amount});
}

bool FairRoom::has_room(const Line& line, uint64_t amount) const {
  return held_ + amount + (line.held > 0 ? reserve_ : 0) <= size_;
}

void FairRoom::admit_waiters() {
  while (!waiting_.empty()) {
    Line& line = *waiting_.begin()->second;
    Waiter& waiter = *line.waiters.front();
    if (!has_room(line, waiter.amount)) return;
    waiting_.erase(waiting_.begin());
    line.waiters.pop_front();
    line.held += waiter.amount;
    held_ += waiter.amount;
    line.ticket = ++tickets_;
    if (!line.waiters.empty()) waiting_.emplace(line.rank(), &line);
    waiter.admitted.notify_one();
  }
}

void FairRoom::leave(uint64_t party, uint64_t amount) {
  Line& line = lines_.at(party);
  if (!line.waiters.empty()) waiting_.erase(line.rank());
  line.held -= amount;
  held_ -= amount;
  if (!line.waiters.empty()) {
    waiting_.emplace(line.rank(), &line);
  } else if (line.held == 0) {
    lines_.erase(party);
  }
  admit_waiters();
}

}  // namespace atsfs
