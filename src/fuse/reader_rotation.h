// The threads that the WorkerPool names take turns at reading the mount's requests. See
// journal/fuse-readers.md.
//
// The kernel wakes every thread that waits for it, under a lock that all guests need. So only a few
// wait at once. A *read loop* is a coroutine that reads a batch on one thread, and then goes to the
// one with the least load.
//
// Invariants:
// - From start() to stop() there is a read loop, and a thread has at most one.
// - A Reader is enabled for as long as a read loop may choose it.
#pragma once

#include <deque>
#include <mutex>

#include "base/brief_mutex.h"
#include "fuse/reader.h"
#include "guest/host.h"

namespace atsfs::fuse {

// It is called on the core.
class ReaderRotation final : WorkerPool::Mount {
 public:
  // `on_end` is told the errno with which the mount has ended.
  ReaderRotation(Host& host, Intake& intake, std::function<void(int)> on_end);

  // It has read once when this returns.
  Task<> start();
  // Nothing more is read, and the core has been given all that was.
  Task<> stop();
  // After stop(). Waits for the requests that the readers have begun.
  Task<> join();

 private:
  void read_on(MountReaders readers) override;
  Task<> change_until_as_wanted();
  Task<> change_to(MountReaders readers);
  Task<> set_enabled(Threads threads, bool is_enabled);
  Task<> read_loop();
  // From any thread. Nothing if the read loop is to end.
  std::optional<ThreadId> next_thread(std::optional<ThreadId> last);
  EventLoop& loop_of(size_t thread) { return workers_.loop({uint8_t(thread)}); }

  static constexpr MountReaders nobody{.threads = {}, .at_once = 0};

  EventLoop& core_;
  WorkerPool& workers_;
  const std::function<void(int)> on_end_;
  std::deque<Reader> readers_;  // by thread
  MountReaders wanted_;
  TaskGroup changing_{core_}, reading_{core_};

  BriefMutex mutex_;
  MountReaders present_ = nobody;  // only the core changes it
  Threads with_a_read_loop_;
  size_t read_loops_ = 0;
};

}  // namespace atsfs::fuse
