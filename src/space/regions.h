// The regions that this host owns, is claiming or is giving back. A region is in the set from
// before its claim is sent until its release is known to have landed, so it is never claimed twice
// and no checkpoint overlooks it.
#pragma once

#include <map>
#include <memory>

#include "claim/doubts.h"
#include "space/owned_region.h"

namespace atsfs {

struct HeldRegion : OwnedRegion {
  using OwnedRegion::OwnedRegion;

  enum class Phase { claiming, owned, releasing };
  Phase phase = Phase::claiming;
  bool pooled = false;       // its free blocks are for allocation; otherwise it is only borrowed
  bool stays_dirty = false;  // it is pooled, but not zeroed: see dirty_stock.h
  uint32_t pins = 0;         // batches and borrowers, which keep it from being released
  uint32_t failed_zeroings = 0;  // in the last moment
  Duration claimed_at{};

  bool is_owned() const { return phase == Phase::owned; }
  bool is_idle() const { return is_owned() && pins == 0; }
  bool is_worth_zeroing() const { return idle_dirty_blocks() > 0 && failed_zeroings == 0; }
};
using RegionPointer = std::shared_ptr<HeldRegion>;

class Regions {
 public:
  Regions(HostSession& session, Registry& registry, Heartbeat& heartbeat, Journal& journal);

  const std::map<RegionIndex, RegionPointer>& all() const { return held_; }
  bool is_claimable(RegionIndex index, const RegionRecord& record) const;

  // Null if it is not to be had. `bytes` is its record, as a table read showed it.
  Task<Result<RegionPointer>> claim(RegionIndex index, SectorBytes bytes);
  // It must be idle. After a failure it stays in the set, and each checkpoint tries again.
  Task<Status> release(RegionPointer region, Lane lane);

  // Pins the region so that blocks can be freed in it. Null while another host owns it.
  Task<Result<RegionPointer>> borrow(RegionIndex index);
  // When this returns, the disk shows what was freed.
  Task<Status> give_back(RegionPointer region);

  Task<Status> checkpoint();
  void withdraw_old_offers();
  // Notified when free blocks appear, or a region comes or goes.
  Signal& changed() { return changed_; }

 private:
  Task<Result<RegionPointer>> race_for(RegionPointer region);
  Task<> return_space_to_array(HeldRegion& region);
  void offer(RegionIndex index);
  Task<Status> disown(RegionIndex index);

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Journal& journal_;
  std::map<RegionIndex, RegionPointer> held_;
  Doubts<RegionIndex> doubts_;
  Signal changed_;
  Duration offered_at_{};  // in healthy time
};

}  // namespace atsfs
