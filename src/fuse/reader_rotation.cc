#include "fuse/reader_rotation.h"

namespace atsfs::fuse {

ReaderRotation::ReaderRotation(Host& host, Intake& intake, std::function<void(int)> on_end)
    : core_(host.loop()), workers_(host.workers()), on_end_(std::move(on_end)) {
  for (ThreadId thread; thread.value <= workers_.count(); ++thread) {
    readers_.emplace_back(intake, thread);
  }
}

Task<> ReaderRotation::start() {
  ATSFS_ASSERT(present_ == nobody);
  co_await change_to(wanted_);
  workers_.add(*this);
}

Task<> ReaderRotation::stop() {
  workers_.remove(*this);
  read_on(nobody);
  (void)co_await changing_.join();
  (void)co_await reading_.join();
  ATSFS_ASSERT(present_ == nobody);
  for (size_t thread = 0; Reader & reader : readers_) {
    co_await run_on(loop_of(thread++), core_, [&] { return reader.finish_delivering(); });
  }
}

Task<> ReaderRotation::join() {
  for (size_t thread = 0; Reader & reader : readers_) {
    co_await run_on(loop_of(thread++), core_, [&] { return reader.finish_serving(); });
  }
}

void ReaderRotation::read_on(MountReaders readers) {
  ATSFS_ASSERT(readers.at_once <= readers.threads.count());
  ATSFS_ASSERT(readers.at_once > 0 || readers == nobody);
  wanted_ = readers;
  if (changing_.running() == 0) changing_.spawn(change_until_as_wanted());
}

Task<> ReaderRotation::change_until_as_wanted() {
  while (present_ != wanted_) co_await change_to(wanted_);
}

Task<> ReaderRotation::change_to(MountReaders readers) {
  const Threads before = present_.threads;
  co_await set_enabled(readers.threads & ~before, true);
  size_t missing = 0;
  {
    std::scoped_lock lock(mutex_);
    present_ = readers;
    missing = readers.at_once - std::min(readers.at_once, read_loops_);
    read_loops_ += missing;
  }
  while (missing-- > 0) reading_.spawn(read_loop());
  co_await set_enabled(before & ~readers.threads, false);
}

Task<> ReaderRotation::set_enabled(Threads threads, bool is_enabled) {
  for (size_t thread = 0; thread < readers_.size(); ++thread) {
    if (!threads[thread]) continue;
    co_await run_on(loop_of(thread), core_,
                    [&] { return readers_[thread].set_enabled(is_enabled); });
  }
}

Task<> ReaderRotation::read_loop() {
  std::optional<ThreadId> thread = next_thread(std::nullopt);
  if (thread && thread != the_core) co_await loop_of(thread->value).enter();
  int error = 0;
  while (thread && error == 0) {
    Reader& reader = readers_[thread->value];
    error = co_await reader.take_turn();
    const std::optional<ThreadId> last =
        std::exchange(thread, error ? std::nullopt : next_thread(thread));
    if (thread == last) {
      co_await loop_of(thread->value).yield();
      continue;
    }
    // Another read loop may be on its way here by now, but cannot arrive before we have gone.
    reader.leave();
    co_await loop_of(thread.value_or(the_core).value).enter();
  }
  if (error != 0) on_end_(error);
}

std::optional<ThreadId> ReaderRotation::next_thread(std::optional<ThreadId> last) {
  std::scoped_lock lock(mutex_);
  ATSFS_ASSERT(!last || with_a_read_loop_[last->value]);
  if (last) with_a_read_loop_.reset(last->value);
  if (read_loops_ > present_.at_once) {
    --read_loops_;
    return std::nullopt;
  }
  const Threads free = present_.threads & ~with_a_read_loop_;
  std::optional<ThreadId> best;
  for (uint8_t thread = 0; thread < readers_.size(); ++thread) {
    if (free[thread] && (!best || readers_[thread].load() < readers_[best->value].load()))
      best = {thread};
  }
  ATSFS_ASSERT(best);
  with_a_read_loop_.set(best->value);
  return best;
}

}  // namespace atsfs::fuse
