// Finds regions for the pool and claims them.
//
// It says Code::no_space only after it has seen, since a write began to wait and in this order,
// slots that promise no more space and a region table with no free block (P7). Of a large table a
// part will do, if those slots count every block as used.
//
// While space is scarce, hosts that each read a large table would take the array from guests. So
// between them they read it about four times a second at most, and only while the slots show free
// blocks that nobody holds or offers. journal/full-volume.md has the argument.
#pragma once

#include "space/filler.h"
#include "space/search.h"
#include "space/waiters.h"

namespace atsfs {

class Claimer {
 public:
  Claimer(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
          Waiters& waiters, const Filler& filler, const ZeroingPace& pace);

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
  // Searches in a row that have found no free block, after slots that promised none.
  struct Lap {
    Waiters::Inquiry inquiry;
    uint64_t regions = 0;
  };

  Task<> claim(Candidate candidate);
  void rest_after_a_crumb(Duration took);
  Duration around(Duration mean);  // by up to half, at random
  Task<> search();
  Duration rest_after_a_miss(bool is_unsettled);
  Task<Status> search_and_judge();
  Task<Result<Findings>> look_at_offers();
  uint32_t regions_to_read(const Outlook& outlook, bool judging) const;
  bool should_look_far() const;
  Task<Result<Findings>> find_candidates(uint32_t regions);
  void set_hungry(bool hungry);

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Regions& regions_;
  Waiters& waiters_;
  const Filler& filler_;
  const ZeroingPace& pace_;
  Duration looks_near_until_{};
  std::vector<Candidate> candidates_;
  Instant candidates_found_at_;
  Duration crowded_until_{}, reserve_empty_until_{};
  uint32_t reserve_misses_ = 0;           // in a row
  std::optional<RegionIndex> resume_at_;  // else a search starts at random, so hosts rarely meet
  std::optional<Lap> lap_;
  Duration hungry_since_{};
  bool searching_ = false, lives_on_crumbs_ = false;
  Instant next_crumb_at_{};
  uint32_t running_ = 0;
  uint64_t blocks_coming_ = 0, won_ = 0, lost_ = 0;
};

}  // namespace atsfs
