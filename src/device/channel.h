// A worker's way to the LUN, for the commands that simply succeed. Whatever else happens is
// the core's business.
//
// Invariants:
// - When a call returns, no copy of its command can still land, unless the Device is fenced.
// - True means all that the Device's own call would mean. After false, ask the Device.
// - A write that has succeeded is durable: it had FUA, or a flush has followed it.
#pragma once

#include "base/buffers.h"
#include "base/threads.h"

namespace atsfs {

class Channel {
 public:
  virtual ~Channel() = default;

  // From any thread.
  virtual Runtime& runtime() const = 0;
  virtual bool takes_reads(uint64_t bytes) const = 0;
  virtual bool takes_writes(uint64_t bytes) const = 0;

  // From the worker's.
  virtual Task<bool> read(Sector first, Buffers into) = 0;
  virtual Task<bool> write(Sector first, Buffers from) = 0;
};

}  // namespace atsfs
