#include "base/task_group.h"

#include <type_traits>

#include "base/callback.h"

namespace atsfs {

struct TaskGroup::Detached : atsfs::Detached {
  Detached(atsfs::Detached) {}
};

template <typename T>
TaskGroup::Detached TaskGroup::run(Task<T> task) {
  ++running_;
  {
    Task<T> owned = std::move(task);  // its arguments must be gone before a joiner wakes
    if constexpr (std::is_void_v<T>) {
      co_await owned;
    } else {
      Status status = co_await owned;
      if (!status && outcome_) outcome_ = std::move(status);
    }
  }
  --running_;
  ended_.notify_all();
}

void TaskGroup::spawn(Task<> task) { run(std::move(task)); }
void TaskGroup::spawn(Task<Status> task) { run(std::move(task)); }

Task<> TaskGroup::wait_until_fewer_than(size_t count) {
  while (running_ >= count) co_await ended_.wait();
}

Task<Status> TaskGroup::join() {
  while (running_ > 0) co_await ended_.wait();
  co_return std::exchange(outcome_, ok());
}

}  // namespace atsfs
