// Zeroed blocks, ready before a write needs them. In the background the pool claims regions, zeroes
// their free blocks, and gives regions back when peers ask or when it has too many.
//
// It says Code::no_space only after it has seen, since the caller began to wait and in this order,
// slots that promise no more space and a region table with no free block (P7).
#pragma once

#include "space/search.h"

namespace atsfs {

struct PoolCounters {
  uint64_t waits = 0, blocks_zeroed = 0, claims_won = 0, claims_lost = 0;
};

class Pool {
 public:
  // `resting_blocks` is how many to keep ready at rest; 0 chooses from the size of the volume.
  Pool(Session& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
       uint32_t resting_blocks);
  void start();
  // Stops claiming, and fails every write that would have to wait for a block.
  void stop();
  // Also gives back every region.
  Task<Status> close();

  // A region with a ready block, or null. The block must be taken before the next wait.
  HeldRegion* source();
  void note_taken();
  // Returns when source() may succeed. `deadline` is in the heartbeat's healthy time.
  Task<Status> wait_for_block(Duration deadline);

  // False only if this many blocks are certainly not to be had.
  Task<Result<bool>> might_supply(uint64_t blocks);

  uint64_t ready_blocks() const;
  const PoolCounters& counters() const { return counters_; }

 private:
  Task<> run();
  void give_back_regions();
  void start_zeroing();
  void start_claims();
  Task<> claim(Candidate candidate);
  Task<> search();
  Task<Status> search_and_judge();
  Task<> zero(RegionPointer region);
  Task<> release(RegionPointer region);
  void set_hungry(bool hungry);

  Session& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Regions& regions_;
  const uint32_t resting_blocks_;
  uint32_t target_blocks_;
  Duration target_raised_at_{};
  uint64_t held_blocks_ = 0;  // free in pooled regions, zeroed or not
  RegionPointer current_;

  std::vector<Candidate> candidates_;
  Instant candidates_found_at_;
  uint64_t blocks_being_claimed_ = 0;
  uint32_t claims_ = 0, zeroings_ = 0, waiters_ = 0;
  bool searching_ = false, closed_ = false;
  Duration claim_ahead_after_{};  // on a crowded volume only a waiting write is a reason to claim

  // A refusal binds only the writes that were already waiting when its evidence was gathered.
  uint64_t inquiries_ = 0, refused_inquiry_ = 0;
  Error refusal_;

  PoolCounters counters_;
  Signal outcome_;
};

}  // namespace atsfs
