#include "redo/shared_mark.h"

#include <algorithm>

#include "base/assert.h"
#include "base/convoy.h"

namespace atsfs {

bool SharedMark::enlist(const Waiter& waiter) {
  std::scoped_lock lock(mutex_);
  if (is_closed_ || waiter.end <= get()) return false;
  waiters_.push_back(waiter);
  return true;
}

template <typename Predicate>
void SharedMark::wake_if(Predicate is_due) {
  ATSFS_ASSERT(waking_.empty());
  {
    std::scoped_lock lock(mutex_);
    std::ranges::copy_if(waiters_, std::back_inserter(waking_), is_due);
    std::erase_if(waiters_, is_due);
  }
  // Not under the lock, since waking a thread is a system call.
  const Convoy convoy;
  for (const Waiter& waiter : waking_) waiter.thread->send(waiter.coroutine);
  waking_.clear();
}

void SharedMark::raise_to(Sequence mark) {
  ATSFS_ASSERT(get() <= mark);
  if (mark_.exchange(mark) == mark) return;
  wake_if([mark](const Waiter& waiter) { return waiter.end <= mark; });
}

void SharedMark::dismiss_waiters() {
  wake_if([](const Waiter&) { return true; });
}

void SharedMark::close() {
  {
    std::scoped_lock lock(mutex_);
    is_closed_ = true;
  }
  dismiss_waiters();
}

}  // namespace atsfs
