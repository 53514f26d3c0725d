// An export's Shortcut, with its requests counted.
#pragma once

#include "guest/activity.h"
#include "guest/worker_pool.h"
#include "map/shortcut.h"
#include "vhost/disk.h"

namespace atsfs::vhost {

class ImageBypass final : public Bypass {
 public:
  // The workers and the meter outlive its requests.
  ImageBypass(std::shared_ptr<Shortcut> shortcut, WorkerPool& workers, Activity::Meter& meter)
      : shortcut_(std::move(shortcut)), workers_(workers), meter_(meter) {}

  const std::shared_ptr<Shortcut>& shortcut() const { return shortcut_; }

  Task<bool> read(ThreadId worker, uint64_t offset, Buffers into) override {
    return count(Operation::read, total_bytes(into), worker, shortcut_->read(worker, offset, into));
  }
  Task<bool> write(ThreadId worker, uint64_t offset, Buffers from) override {
    return count(Operation::write, total_bytes(from), worker,
                 shortcut_->write(worker, offset, from));
  }
  bool sync(ThreadId worker) override {
    const bool is_done = shortcut_->sync(worker).is_done();
    if (is_done) meter_.record(Operation::sync, 0, 0s, true, worker);
    return is_done;
  }

 private:
  // The core tries a failed write again, and may wait for space or a resume. It has the lease.
  Task<bool> count(Operation operation, uint64_t bytes, ThreadId worker, Task<Served> request) {
    EventLoop& loop = workers_.loop(worker);
    const Instant started = loop.now();
    const bool is_done = (co_await request).is_done();
    if (is_done) meter_.record(operation, bytes, loop.now() - started, true, worker);
    co_return is_done;
  }

  const std::shared_ptr<Shortcut> shortcut_;
  WorkerPool& workers_;
  Activity::Meter& meter_;
};

}  // namespace atsfs::vhost
