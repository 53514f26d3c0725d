// Keeps the reserve full, on the one host that is the janitor. It goes round the stripes, and where
// one is short it claims a region, zeroes it and releases it, all as the pool would. So it adds
// nothing that safety rests on, and two fillers at once only waste time. Its steps are a chore's.
//
// It holds one region at most, and drops that as soon as anybody could use it. It never takes the
// last half of a stripe's free space, so a writer has no need of a filler that has stalled.
#pragma once

#include "share/chore_pace.h"
#include "space/pace.h"
#include "space/reserve.h"
#include "space/search.h"

namespace atsfs {

class Filler {
 public:
  Filler(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
         ChorePace& chores, std::optional<uint64_t> asked_bytes);
  void start();
  void stop();

  Reserve reserve() const { return {asked_bytes_, session_.device().info(), session_.geometry()}; }
  bool holds_a_region() const { return holds_a_region_; }

  bool is_due() const;  // a lap has begun, or should
  // As last counted, less what hosts have claimed since. Only the janitor knows.
  uint64_t reserve_blocks() const { return is_in_charge() ? estimate_ : 0; }
  uint64_t blocks_zeroed() const { return blocks_zeroed_; }
  const ZeroingPace& pace() const { return pace_; }

 private:
  bool is_in_charge() const;
  bool should_drop(RegionIndex index) const;
  Task<> watch();
  void note_heartbeat();
  Task<> run();
  Task<> go_round(Reserve reserve);
  Task<Result<uint64_t>> top_up(Stripe stripe);
  Task<Result<uint32_t>> fill(Candidate candidate);
  Task<Status> zero_all(HeldRegion& region);
  // Until the array has had its rest, and no pool needs it. False if it should give up instead.
  Task<bool> wait_for_time(std::optional<RegionIndex> held = std::nullopt);

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Regions& regions_;
  ChorePace& chores_;
  const std::optional<uint64_t> asked_bytes_;
  RightOfWay way_;
  ZeroingPace pace_;
  Signal news_;
  Instant rest_until_;
  std::vector<int64_t> claimed_by_slot_;  // blocks used or held, at the last heartbeat
  std::optional<Reserve> filled_;         // by the last lap, unless another has begun
  uint64_t moved_since_lap_began_ = 0, estimate_ = 0, blocks_zeroed_ = 0;
  bool holds_a_region_ = false, stopped_ = false;
  bool may_be_in_a_burst_ = true;
};

}  // namespace atsfs
