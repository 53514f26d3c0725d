// What the queues of one guest's disk share, and how one of its requests is carried out. It
// is the core's, but a queue on a worker may read what only a message changes.
#pragma once

#include <atomic>
#include <deque>

#include "base/event_loop.h"
#include "base/signal.h"
#include "guest/worker_pool.h"
#include "vhost/block_request.h"
#include "vhost/ration.h"

namespace atsfs::vhost {

// What a queue takes along to a worker.
struct DiskAccess {
  DiskShape shape;
  std::shared_ptr<Bypass> bypass;
};

class BlockDevice {
 public:
  enum class Phase {
    running,
    draining,  // QEMU is waiting for every answer, so a request no longer waits for space
    leaving,   // the daemon is stopping: a request that fails is left for the next daemon
  };

  // With no pool, its queues stay on the core.
  BlockDevice(EventLoop& event_loop, Disk& served, WorkerPool* pool);

  // Touching a page that is swapped out blocks, and the core has the heartbeat to keep. So on a
  // host with swap this names a worker, and only that one may touch the guest's memory for a queue.
  ThreadId choose_station();

  // The status for the guest, or none if the request must stay in flight.
  Task<std::optional<uint8_t>> execute(const BlockRequest& request, ThreadId from);
  DiskShape shape() const { return {disk.size(), disk.is_read_only()}; }
  DiskAccess access() { return {shape(), disk.bypass()}; }

  // For any thread.
  EventLoop& loop_of(ThreadId thread) const;
  Ration& ration_on(ThreadId thread) { return rations_.at(thread.value); }
  // Whether the array's connection, which all guests share, may meet this guest's pages. It must
  // never meet one that has vanished or is swapped out.
  bool may_lend_memory() const;
  // False if the request must go to execute().
  Task<bool> try_bypass(const BlockRequest& request, ThreadId worker,
                        std::shared_ptr<Bypass> bypass);

  void set_phase(Phase phase);
  Phase phase() const { return phase_; }
  // Logs, but not so often that a guest could fill the log.
  void complain(std::string_view event, const Error& error);
  bool has_feature(int number) const { return features & bit(number); }

  EventLoop& loop;
  Disk& disk;
  Limiter* const limiter = disk.limiter();
  WorkerPool* const workers;
  GuestMemory memory;
  uint64_t features = 0;
  bool claimed = false;              // no request is taken until it is
  std::atomic<bool> jammed = false;  // its QEMU made an interrupt block, and gets no more
  Signal changed{loop};              // something that a queue may be waiting for

 private:
  Task<Status> attempt(const BlockRequest& request);
  Task<Status> identify(const BlockRequest& request);
  Task<Status> wait_for_space(const BlockRequest& request, Status status);
  bool must_sync_changes() const;

  const bool may_be_swapped_;
  Phase phase_ = Phase::running;
  Signal phase_changed_{loop};
  std::deque<Ration> rations_;  // by thread, and each is its thread's
  std::optional<Instant> last_complaint_;
};

}  // namespace atsfs::vhost
