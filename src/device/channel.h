// A worker's own session to the LUN, for the commands that simply succeed. Whatever else happens is
// the core's business.
//
// Invariants:
// - When a call returns, no copy of its command can still land, unless the Device is fenced.
// - True means all that the Device's own call would mean. After false, ask the Device.
// - Writes are taken only while the array has no cache to lose, so none needs a flush.
#pragma once

#include <string>

#include "base/buffers.h"
#include "base/threads.h"

namespace atsfs {

enum class ChannelState {
  unwanted,
  opening,
  unannounced,  // it waits for a write of the host's slot
  open,
  unavailable,  // it is down, the array has no room for it, or it is being given back
};

struct WorkerState {
  std::string path;
  ChannelState channel = ChannelState::unwanted;
  std::string problem;  // why it is unavailable
};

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
