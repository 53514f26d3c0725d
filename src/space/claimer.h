// Finds regions for the pool and claims them.
//
// It says Code::no_space only after it has seen, since a write began to wait and in this order,
// slots that promise no more space and a region table with no free block (P7).
#pragma once

#include "space/filler.h"
#include "space/search.h"
#include "space/waiters.h"

namespace atsfs {

class Claimer {
 public:
  Claimer(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
          Waiters& waiters, const Filler& filler);

  // Begins the claims, or the search, that would bring `held` free blocks up to `wanted`.
  void top_up(uint64_t held, uint64_t wanted);
  bool is_due(uint64_t held, uint64_t wanted) const {
    return held + blocks_coming_ < wanted && !searching_;
  }
  // On a crowded volume only a waiting write is a reason to claim.
  bool is_crowded() const { return heartbeat_.healthy_time() < crowded_until_; }
  void note_crowded();

  bool is_running() const { return running_ > 0; }
  uint64_t claims_won() const { return won_; }
  uint64_t claims_lost() const { return lost_; }

 private:
  Task<> claim(Candidate candidate);
  Task<> search();
  Task<Status> search_and_judge();
  Task<Result<Findings>> find_candidates();
  void set_hungry(bool hungry);

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Regions& regions_;
  Waiters& waiters_;
  const Filler& filler_;
  std::vector<Candidate> candidates_;
  Instant candidates_found_at_;
  Duration crowded_until_{}, reserve_empty_until_{};
  uint32_t reserve_misses_ = 0;  // in a row
  bool searching_ = false;
  uint32_t running_ = 0;
  uint64_t blocks_coming_ = 0, won_ = 0, lost_ = 0;
};

}  // namespace atsfs
