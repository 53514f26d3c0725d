// A connection whose root is one image. Unlike the mount's it has a queue in the kernel to itself,
// so one thread reads it, and a guest that must wait is simply not read. See
// journal/file-exports.md.
//
// Invariants:
// - The thread that `thread_` names reads it, and only that one passes it on. A request ends on the
//   thread that has read it, so a move waits for none.
// - The core gets requests in the kernel's order, but for those that need none.
// - Whatever takes room in a Lane ends without any later request's being read. So a wait for a lock
//   takes none, and a notice that waits for a page has the connection read on.
// - The kernel caches no page of it.
#pragma once

#include <atomic>

#include "fuse/connection.h"
#include "fuse/data_request.h"
#include "guest/image_queue.h"

namespace atsfs::fuse {

// What one thread has for all the connections that it reads, so that an idle one takes no memory.
struct Desk {
  Desk(EventLoop& its_loop, KeptRequests& its_requests);

  EventLoop& loop;
  KeptRequests& requests;
  BufferPool read_buffers;
  size_t connections = 0;
  TaskGroup serving{loop};
};

class FileConnection final : public Connection, WorkerPool::Queue, EventLoop::Watcher {
 public:
  struct Setup {
    ConnectionNumber number;
    FileId file;
    FileDescriptor device;
    bool is_inherited = false;  // so what is kept under its number is about it
    Terms terms;
    std::filesystem::path path;
    std::function<void()> on_unmounted;  // by someone else
  };

  // `desks` are by thread.
  FileConnection(Filesystem& shared, std::deque<Desk>& desks, Setup setup);

  // `inherited` is what earlier daemons left unanswered, in the order of its coming.
  void start(std::vector<KeptRequests::Kept> inherited);
  // Reads no more, and waits for what it has read.
  Task<> stop();

 private:
  using Lane = ImageQueue::Lane;

  Task<> raise_size(uint64_t node, uint64_t size, Answers answers) override;
  void move_to(ThreadId thread) override;
  ThreadId destination() const override { return destination_; }

  void on_ready(uint32_t events) override;

  Desk& desk() const { return desks_[thread_.load().value]; }
  Task<> wake_reader();
  Task<> travel_to(ThreadId thread);
  Task<> read_requests(std::vector<KeptRequests::Kept> inherited);
  Task<> wait_for_a_request();
  bool has_room() const;
  bool may_read(const Lane& lane) const;
  int read_batch(Lane& lane);
  void begin(KeptRequests::Kept kept, Lane& lane);
  void refuse(KeptRequests::Kept kept, int error);
  Task<> run_refusal(KeptRequests::Kept kept, int error);
  Task<> run(KeptRequests::Kept kept, std::optional<Lane::Running> room);
  Task<> watch_held_guests();

  std::deque<Desk>& desks_;
  const FileId file_;
  const std::function<void()> on_unmounted_;
  ImageQueue queue_;
  std::atomic<ThreadId> thread_, destination_;
  std::atomic<uint64_t> running_ = 0, lock_waits_ = 0;
  std::atomic<bool> must_read_on_ = false, must_end_ = false;

  // The core's.
  bool is_read_ = false;
  Signal stop_requested_;
  TaskGroup tasks_, notices_;

  // Its thread's.
  bool is_watched_ = false;
  std::coroutine_handle<> sleeper_;  // the reader, while it waits for the kernel
  ImageQueue::Debt debt_;
};

}  // namespace atsfs::fuse
