// Turns the pool's dirty blocks into ready ones, in batches that overlap as the Throttle allows.
#pragma once

#include "space/pace.h"
#include "space/regions.h"
#include "space/waiters.h"

namespace atsfs {

class Zeroer {
 public:
  Zeroer(HostSession& session, Regions& regions, Waiters& waiters);

  // Whether it would begin a batch, with so many blocks ready and so many wanted.
  bool is_due(uint64_t ready, uint64_t wanted) const;
  // The region must have an idle dirty block, and stays pinned until the batch has ended.
  void begin(RegionPointer region);
  void note_taken() { throttle_.note_taken(); }

  bool is_running() const { return running_ > 0; }
  bool is_failing() const { return is_failing_; }  // the last batch that ended did
  uint64_t blocks_zeroed() const { return blocks_zeroed_; }
  const ZeroingPace& pace() const { return pace_; }

 private:
  Task<> zero(RegionPointer region);

  HostSession& session_;
  Regions& regions_;
  Waiters& waiters_;
  Throttle throttle_;
  ZeroingPace pace_;
  uint32_t running_ = 0;
  bool is_failing_ = false;
  uint64_t blocks_coming_ = 0, blocks_zeroed_ = 0;
};

}  // namespace atsfs
