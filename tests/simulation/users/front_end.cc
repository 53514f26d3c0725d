#include "tests/simulation/users/front_end.h"

#include "base/hooks.h"
#include "tests/simulation/checkers/trace.h"

namespace atsfs::sim {
namespace {

// A campaign's summary then shows how many seeds got that far.
void note_served(Life& life, ThreadId worker, const char* what) {
  trace("{}: {} on worker {}", life.fate.name, what, worker.value);
  reached(what);
}

}  // namespace

ThreadId FrontEnd::choose_thread() {
  if (fixed_thread) return *fixed_thread;
  Dice& dice = life_.machine().scheduler;
  if (life_.workers() == 0 || dice.one_in(4)) return the_core;
  return {uint8_t(dice.between(1, life_.workers()))};
}

template <typename T>
Task<T> FrontEnd::ask_core(ThreadId thread, Task<T> request) {
  if (thread != the_core) co_await life_.runtime().enter();
  handle_.set_thread(thread);
  T answer = co_await request;
  if (thread == the_core) co_return answer;
  std::shared_ptr<Shortcut> next = handle_.shortcut();
  co_await life_.thread(thread).enter();
  shortcut_ = std::move(next);
  co_return answer;
}

Task<Result<uint64_t>> FrontEnd::read(ThreadId thread, uint64_t offset, Buffers into) {
  if (const auto shortcut = shortcut_; shortcut && thread != the_core) {
    if ((co_await shortcut->read(thread, offset, into)).is_done()) {
      note_served(life_, thread, "shortcut_read");
      co_return total_bytes(into);
    }
  }
  co_return co_await ask_core(thread, handle_.read(offset, into));
}

Task<Status> FrontEnd::write(ThreadId thread, uint64_t offset, Buffers from) {
  if (const auto shortcut = shortcut_; shortcut && thread != the_core) {
    const Served served = co_await shortcut->write(thread, offset, from);
    if (served.has_failed()) co_return fail(served.error);
    if (served.is_done()) {
      note_served(life_, thread, "shortcut_write");
      co_return ok();
    }
  }
  co_return co_await ask_core(thread, handle_.write(offset, from));
}

Task<Status> FrontEnd::sync(ThreadId thread) {
  if (const std::shared_ptr<Shortcut> shortcut = thread == the_core ? nullptr : shortcut_) {
    const Served served = co_await shortcut->sync(thread);
    if (served.is_done()) {
      note_served(life_, thread, "shortcut_sync");
      co_return ok();
    }
  }
  co_return co_await ask_core(thread, handle_.sync());
}

}  // namespace atsfs::sim
