// What the queues of one guest's disk share, and how one of its requests is carried out. It
// is the core's, unless a function says otherwise.
#pragma once

#include <atomic>

#include "base/event_loop.h"
#include "base/signal.h"
#include "guest/worker_pool.h"
#include "vhost/ring_proxy.h"

namespace atsfs::vhost {

class BlockDevice final : private FrontEnd {
 public:
  enum class Phase {
    running,
    draining,  // QEMU waits for a stop, so a request that lacks space goes back into its ring
    leaving,   // the daemon is stopping: a request that fails is left for the next daemon
  };

  // With no pool, which is for tests, its queues stay on the core. `closer` is that of its socket.
  BlockDevice(EventLoop& event_loop, Disk& served, WorkerPool* pool,
              const std::shared_ptr<BackgroundCloser>& closer);

  // Tells the ring proxy, which checks each request against that.
  void learn_size();

  // For any thread.
  // The status for the guest, or none if the request must be made again.
  using Answer = std::optional<uint8_t>;
  Task<Answer> execute(const BlockRequest& request, ThreadId here);
  // The same in two steps, for a read, a write or a sync on a worker.
  void start(const BlockRequest& request, ThreadId worker, Submission& submission);
  Answer answer_for(const Status& status) const;
  EventLoop& loop_of(ThreadId thread) const;
  ImageQueue& image_queue() const { return guest_disk_.queue(); }

  void set_phase(Phase phase);
  Phase phase() const { return phase_; }
  // Logs, but not so often that a guest could fill the log.
  void complain(std::string_view event, const Error& error);
  bool is_logging() const { return features & feature_log_all; }
  bool has_feature(int number) const { return features & bit(number); }

  EventLoop& loop;
  Disk& disk;
  WorkerPool* const workers;
  // Where its queues start. The core has the heartbeat to keep, so this is a worker.
  const ThreadId first_station;
  RingProxy rings;
  uint64_t features = 0;
  bool claimed = false;  // no request is taken until it is

 private:
  Handle* handle() override { return disk.handle(); }
  Task<Status> serve(GuestRequest& request) override;
  bool holds_the_lease() const override { return true; }

  Task<Answer> answer_without_io(const BlockRequest& request);
  bool must_sync_changes() const;

  GuestDisk& guest_disk_ = disk.guest_disk();
  std::atomic<Phase> phase_ = Phase::running;
  std::optional<Instant> last_complaint_;
};

}  // namespace atsfs::vhost
