// What a vhost-user session serves. It keeps leases out of the protocol code, and lets the fuzzer
// run without a volume.
#pragma once

#include <optional>
#include <string>

#include "base/buffers.h"
#include "base/task.h"
#include "guest/guest_disk.h"
#include "vhost/ring_state.h"

namespace atsfs::vhost {

// How long a guest's start waits for a full array. Its requests wait without limit.
inline constexpr Duration patience_for_space = 10min;

struct DiskShape {
  uint64_t size = 0;
  bool is_read_only = false;
};

// All of it is the core's.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::string name() const = 0;    // for the log
  virtual std::string serial() const = 0;  // the same on every host
  virtual uint64_t size() const = 0;
  virtual bool is_read_only() const = 0;

  // The guest's switch for the write cache. QEMU does not migrate it, so the disk remembers it.
  virtual bool writes_through() const = 0;
  virtual Task<Status> set_write_through(bool on) = 0;

  // The guest is about to run, with its rings as it brought them. False: ask again soon. True:
  // requests may come, though they fail if the guest was refused.
  virtual Task<bool> try_claim(Duration waited, RingMark rings, bool is_migrating) = 0;
  // One of these follows a claim, once no request is running: the second if the guest stopped
  // during a migration. If its writes are flushed, and it could go on elsewhere, they give its
  // ticket, which is 0 if it has none.
  using Stop = std::optional<Ticket>;
  virtual Task<Stop> pause() = 0;
  virtual Task<Stop> hand_over() = 0;
  virtual void note_settled_rings() {}  // all of them now have that ticket

  // Every request goes through it, and it calls the next two for those that come to the core.
  virtual GuestDisk& guest_disk() = 0;  // always the same, and for any thread
  virtual Handle* handle() { return nullptr; }
  virtual Task<Status> serve(GuestRequest& request) = 0;  // whole sectors within size()
};

}  // namespace atsfs::vhost
