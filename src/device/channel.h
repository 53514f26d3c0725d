// A worker's way to the LUN, for the commands that simply succeed. Whatever else happens is
// the core's business.
//
// Invariants:
// - When a Transfer ends, no copy of its command can still land, unless the Device is fenced.
// - `is_done` means all that the Device's own call would mean. Without it, ask the Device.
// - A write that has succeeded is durable: it had FUA, or a flush has followed it.
#pragma once

#include "base/buffers.h"
#include "base/callback.h"
#include "base/threads.h"

namespace atsfs {

struct Transfer {
  Sector first;
  Buffers data;
  bool is_write = false;
  bool is_steady = false;  // nobody changes a write's data meanwhile
  bool is_done = false;
  std::coroutine_handle<> waiter{};
};

class Channel {
 public:
  virtual ~Channel() = default;

  // From any thread. The last two are hints.
  virtual Runtime& runtime() const = 0;
  virtual bool takes_reads(uint64_t bytes) const = 0;
  virtual bool takes_writes(uint64_t bytes) const = 0;

  // From the worker's. It resumes the waiter there, perhaps within this call.
  virtual void start(Transfer& transfer) = 0;
  Task<bool> read(Sector first, Buffers into) { return carry({first, into}); }
  Task<bool> write(Sector first, Buffers from) { return carry({first, from, true}); }

 private:
  Task<bool> carry(Transfer transfer) {
    co_await started_by([&](std::coroutine_handle<> self) {
      transfer.waiter = self;
      start(transfer);
    });
    co_return transfer.is_done;
  }
};

}  // namespace atsfs
