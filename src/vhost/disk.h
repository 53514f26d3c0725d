// What a vhost-user session serves. It keeps leases out of the protocol code, and lets the fuzzer
// run without a volume.
#pragma once

#include <optional>
#include <string>

#include "base/buffers.h"
#include "base/task.h"
#include "guest/limiter.h"
#include "image/handle.h"
#include "vhost/ring_state.h"

namespace atsfs::vhost {

// QEMU cannot pause a guest for us, so on a full volume or array the guest waits instead.
inline constexpr Duration patience_for_space = 10min;

struct DiskShape {
  uint64_t size = 0;
  bool is_read_only = false;
};

// What a worker can do for a disk without the core: see map/shortcut.h. Any thread may hold one.
// A write that it does is durable.
class Bypass {
 public:
  virtual ~Bypass() = default;

  virtual Task<bool> read(ThreadId worker, uint64_t offset, Buffers into) = 0;
  virtual Task<bool> write(ThreadId worker, uint64_t offset, Buffers from) = 0;
  virtual bool sync(ThreadId worker) = 0;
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
  virtual Task<bool> try_claim(Duration waited, RingMark rings) = 0;
  // One of these follows a claim, once no request is running: the second if the guest stopped
  // during a migration. A stamp if its writes are flushed, and it could go on elsewhere.
  using Stop = std::optional<RingStamp>;
  virtual Task<Stop> pause() = 0;
  virtual Task<Stop> hand_over() = 0;

  virtual Limiter* limiter() { return nullptr; }  // always the same, and for any thread
  virtual std::shared_ptr<Bypass> bypass() { return nullptr; }
  virtual void set_thread(ThreadId) {}  // that the next request has come from

  // Whole sectors within size().
  virtual Task<Status> read(uint64_t offset, Buffers into) = 0;
  virtual Task<Status> write(uint64_t offset, Buffers from) = 0;
  virtual Task<Status> zero(uint64_t offset, uint64_t length, ZeroMode mode) = 0;
  virtual Task<Status> sync() = 0;

  // One of these comes between a request's last change and the answer that it has succeeded.
  virtual Task<Status> sync_before_answer() { return sync(); }
  virtual void note_unsynced_answer() {}
  // Rises when changes may have been lost whose requests have yet to be answered.
  virtual uint64_t setbacks() const { return 0; }
};

}  // namespace atsfs::vhost
