// Zeroed blocks, ready before a write needs them. In the background the pool has regions claimed
// and their free blocks zeroed, and gives regions back when peers ask or when it has too many.
// When it is dry, writes are served in the order in which they came.
#pragma once

#include "space/claimer.h"
#include "space/dirty_stock.h"
#include "space/filler.h"
#include "space/loan.h"
#include "space/zeroer.h"

namespace atsfs {

struct PoolCounters {
  uint64_t waits = 0, blocks_zeroed = 0, claims_won = 0, claims_lost = 0;
};

class Pool {
 public:
  // `resting_blocks` is how many to keep ready at rest; 0 chooses from the size of the volume.
  Pool(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
       ChorePace& chores, uint32_t resting_blocks, std::optional<uint64_t> reserve_bytes);
  void start();
  // Stops claiming, and fails every write that would have to wait for a block.
  void stop();
  // Also gives back every region.
  Task<Status> close();

  // A region with a ready block, or null. The block must be taken before the next wait.
  HeldRegion* source();
  void note_taken();
  // For a version that begins with no pages, whose record must follow before the next wait.
  struct DirtyBlock {
    HeldRegion* region;
    Block block;
  };
  std::optional<DirtyBlock> take_a_dirty_block();
  // For a write of a whole block. Null unless ready blocks are short and a dirty one is at hand.
  std::unique_ptr<Loan> lend();
  // For one that cannot map its block first. It takes a ready one if it must, and there must be
  // one.
  std::unique_ptr<Loan> lend_any();
  bool would_lend() const { return region_to_lend() != nullptr; }
  // Returns when source() may succeed. `deadline` is in the heartbeat's healthy time.
  Task<Status> wait_for_block(Duration deadline);

  // Succeeds once the volume has so many free blocks, whoever holds them. It waits for frees that
  // are under way, takes nothing, and needs no silent host.
  Task<Status> wait_until_free(uint64_t blocks, Duration deadline);

  uint64_t ready_blocks() const;
  PoolCounters counters() const;
  Regions& regions() { return regions_; }
  const Filler& filler() const { return filler_; }
  uint64_t zeroing_bytes_per_second() const;  // of the array, or 0 if this host has not seen it

 private:
  // Free blocks in pooled regions. It only says when to act, so it may lag.
  struct Stock {
    uint64_t held = 0, ready = 0, kept_dirty = 0;
  };

  // What the slots say, gathered once for a walk over the regions.
  struct PeersNeeds {
    bool famine = false;
    std::set<RegionIndex> wanted;
  };

  PeersNeeds peers_needs() const;
  RegionPointer region_to_lend() const;
  Task<> run();
  void take_stock();
  void tend_regions();
  Duration least_stay() const;
  bool should_give_back(const HeldRegion& region, const PeersNeeds& peers) const;
  bool is_surplus(const HeldRegion& region) const;
  Task<> release(RegionPointer region);

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Regions& regions_;
  Depth depth_;
  Waiters waiters_;
  Semaphore first_in_line_;
  Filler filler_;
  Zeroer zeroer_;
  Claimer claimer_;
  DirtyStock dirty_stock_;
  Stock stock_;
  RegionPointer current_;
  Duration was_zeroing_at_{};  // in healthy time
  bool closed_ = false;
  uint64_t waits_ = 0;
};

}  // namespace atsfs
