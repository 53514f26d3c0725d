// Serves one Handle's reads, writes, zeroings and syncs, for every front end and on any thread. A
// worker first tries the Shortcut. What that declines goes to the core, which uses the Handle and
// then lends the workers its present Shortcut. See journal/guest-disk.md.
//
// Invariants:
// - A request ends on the thread that submitted it, and is counted once.
// - A write that has been sent is never refused.
// - A worker takes no lock here, unless the core has lent another Shortcut since its last request.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "guest/image_queue.h"
#include "image/handle.h"
#include "image/late_buffer.h"
#include "map/shortcut.h"

namespace atsfs {

struct GuestRequest {
  // On the core: the request itself, and nothing round it. A write gives way: see space_wait.h.
  Task<Status> apply_to(Handle& handle);
  bool writes_a_containers_header() const;  // which is for the core: see export/raw_note.h

  Operation operation;
  uint64_t offset = 0;
  uint64_t bytes = 0;  // lowered by a read that meets the end of the file
  Buffers data;
  // In place of `data`, for a read that takes its memory late. Each is used only on its thread.
  LateBuffer *workers_memory = nullptr, *cores_memory = nullptr;
  bool is_steady = false;  // nobody changes a write's data before it has ended, which saves a copy
  ZeroMode zero_mode = ZeroMode::punch;
  bool keeps_size = true;           // of a zeroing
  ThreadId origin;                  // where it arrived, and so whose session should carry its data
  uint64_t chores_piece_bytes = 0;  // the most for one command, if it is a chore's and no guest's

  // GuestDisk sets these.
  ThreadId served_by;
  Duration took{};
};

// What a front end does on the core, round a request that no worker could serve.
class FrontEnd {
 public:
  // Null while its guest may not touch the image.
  virtual Handle* handle() = 0;
  virtual Task<Status> serve(GuestRequest& request) { return request.apply_to(*handle()); }
  // When the request has been counted, and before it goes back. If the front end answers here, the
  // GuestDisk may be destroyed from then on.
  virtual Task<> conclude(const GuestRequest&, const Status&) { co_return; }
  // From any thread. Whether its guest has the lease for as long as it has requests, so that
  // serve() may be given a write that has failed on a worker, and cannot refuse it.
  virtual bool holds_the_lease() const { return false; }

 protected:
  ~FrontEnd() = default;
};

// A worker's request, from GuestDisk::start() until `waiter` is resumed. It belongs to the caller,
// who can keep it in a table and use it again.
class Submission {
 public:
  GuestRequest request;  // whose `origin` is the worker
  FrontEnd* front_end = nullptr;
  std::coroutine_handle<> waiter;  // or a Callback's handle

  Status status;  // the outcome

 private:
  friend class GuestDisk;

  void on_served();

  GuestDisk* disk_ = nullptr;
  GuestRequest* served_ = nullptr;  // `request`, or that of a caller of submit()
  GuestIo access_;
  Callback next_;
  Instant started_;
};

// It is made and destroyed on the core, when no request is running.
class GuestDisk {
 public:
  GuestDisk(ImageQueue& queue) : queue_(queue) {}
  virtual ~GuestDisk() {
    if (has_failed_) queue_.meter().forget_failure(*this);
  }

  // A front end asks this before it starts a request.
  ImageQueue& queue() const { return queue_; }

  // From a worker. What that cannot do goes to the core, and so to FrontEnd::serve(). Either way
  // the waiter is resumed once, on that worker, and never from inside this call.
  void start(Submission& submission);

  // For a front end that outlasts the daemon. `keep` is called on the core, before the answer that
  // pauses the guest and before the one that shows it going on.
  using KeepFailures = std::function<void(std::optional<FailedRequests>)>;
  void keep_failures(std::optional<FailedRequests> inherited, KeepFailures keep);

  // From `thread`.
  Task<Status> submit(ThreadId thread, GuestRequest& request, FrontEnd& front_end);
  // For a front end that has nothing to add.
  Task<Status> submit(ThreadId thread, GuestRequest& request, Handle& handle);

 private:
  friend Submission;

  Task<Status> serve_from_worker(GuestRequest& request, FrontEnd& front_end);
  void begin(Submission& submission, GuestRequest& request, Buffers data);
  void conclude(Submission& submission);
  Detached take_to_the_core(Submission& submission);
  Detached save_failures_and_end(Submission& submission);
  Task<Status> serve_on_core(GuestRequest& request, FrontEnd& front_end);
  // Virtual for tests that have no volume. `request` is what `access` stands for.
  virtual void try_shortcut(const GuestRequest& request, GuestIo& access);
  Shortcut* shortcut_of(ThreadId worker);  // valid until that worker next asks
  void lend(std::shared_ptr<Shortcut> shortcut);
  // These two return whether save_failures() is due.
  bool count(GuestRequest& request, ThreadId thread, Instant started, Instant now,
             const Status& status);
  bool watch_for_a_pause(const GuestRequest& request, Instant started, Instant now,
                         const Status& status);
  Task<> save_failures();

  ImageQueue& queue_;
  std::atomic<bool> is_a_guests_ = false;
  std::atomic<bool> has_failed_ = false;  // ever
  KeepFailures keep_failures_;
  std::mutex lending_;
  std::shared_ptr<Shortcut> lent_;                               // the core changes it
  std::atomic<const Shortcut*> lent_address_ = nullptr;          // to notice that with no lock
  std::array<std::shared_ptr<Shortcut>, max_threads> borrowed_;  // each is its worker's
};

}  // namespace atsfs
