// Regions that the pool leaves dirty, for versions that begin with no pages. A mask hides what such
// a block holds, so the first writes after a night's snapshots need no zeroing, and leave the
// reserve alone.
//
// It is only a saving. Where dirty regions are not to be found, or space is scarce, versions take
// zeroed blocks, and the regions that it has become ordinary ones of the pool.
#pragma once

#include "space/pace.h"
#include "space/search.h"

namespace atsfs {

class DirtyStock {
 public:
  DirtyStock(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
             uint32_t resting_blocks);

  void note_wanted();
  // Begins a claim, or gives the regions up, as is due.
  void tend(bool is_crowded);
  bool is_running() const { return is_running_; }

 private:
  uint64_t blocks() const;
  Task<> stock_up();
  Task<Result<bool>> claim_some();

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Regions& regions_;
  Depth depth_;
  Duration wanted_until_{}, rest_until_{};  // in healthy time
  bool is_running_ = false;
};

}  // namespace atsfs
