// What the queues of one guest's disk share, and how one of its requests is carried out.
#pragma once

#include "base/event_loop.h"
#include "base/signal.h"
#include "serve/vhost/block_request.h"
#include "serve/vhost/ration.h"

namespace atsfs::vhost {

class BlockDevice {
 public:
  enum class Phase {
    running,
    draining,  // QEMU is waiting for every answer, so a request no longer waits for space
    leaving,   // the daemon is stopping: a request that fails is left for the next daemon
  };

  BlockDevice(EventLoop& event_loop, Disk& served) : loop(event_loop), disk(served) {}

  // The status for the guest, or none if the request must stay in flight.
  Task<std::optional<uint8_t>> execute(const BlockRequest& request);

  // Bounds what one guest can have running, over all of its queues.
  bool has_room() const;
  void set_phase(Phase phase);
  Phase phase() const { return phase_; }
  // Logs, but not so often that a guest could fill the log.
  void complain(std::string_view event, const Error& error);
  bool has_feature(int number) const { return features & bit(number); }

  EventLoop& loop;
  Disk& disk;
  GuestMemory memory;
  uint64_t features = 0;
  bool claimed = false;  // no request is taken until it is
  bool jammed = false;   // its QEMU made an interrupt block, and gets no more
  Ration ration{loop};
  Signal changed{loop};  // something that a queue may be waiting for

 private:
  Task<Status> attempt(const BlockRequest& request);
  Task<Status> transfer_by_copy(const BlockRequest& request);
  Task<Status> transfer_part_by_copy(BlockRequest::Kind kind, uint64_t offset, Buffers part);
  Task<Status> identify(const BlockRequest& request);
  Task<Status> wait_for_space(const BlockRequest& request, Status status);
  bool must_sync_after(const BlockRequest& request) const;

  Phase phase_ = Phase::running;
  Signal phase_changed_{loop};
  uint32_t running_requests_ = 0;
  uint64_t running_bytes_ = 0;
  std::optional<Instant> last_complaint_;
};

}  // namespace atsfs::vhost
