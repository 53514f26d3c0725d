// A host's threads, and how a coroutine goes from one to another. See journal/workers.md.
//
// The *core* decides everything. A *worker* only carries guests' requests. Each has a Runtime, and
// an object belongs to one of them unless its header says otherwise.
#pragma once

#include <type_traits>

#include "base/runtime.h"
#include "base/task.h"

namespace atsfs {

using ThreadId = Number<struct ThreadTag, uint8_t>;  // workers count from 1
inline constexpr ThreadId the_core{};
inline constexpr size_t max_threads = 16;

// From `here`, makes and runs a Task on `there`, and comes back with its result. Calls from one
// thread to another begin in the order of their making.
//
//   Status status = co_await run_on(core, worker, [&] { return handle.sync(); });
template <typename MakeTask>
std::invoke_result_t<MakeTask> run_on(Runtime& there, Runtime& here, MakeTask make_task) {
  if (&there == &here) co_return co_await make_task();
  co_await there.enter();
  if constexpr (std::is_same_v<std::invoke_result_t<MakeTask>, Task<>>) {
    co_await make_task();
    co_await here.enter();
  } else {
    auto result = co_await make_task();
    co_await here.enter();
    co_return result;
  }
}

}  // namespace atsfs
