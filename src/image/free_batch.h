// One file's hidden blocks, on their way back to their regions.
//
// A visit to a region costs about seven commands however many blocks it frees. So whichever batch
// visits one frees every batch's blocks there, and a new batch sets out from where the others are.
#pragma once

#include <list>

#include "image/tidy_turn.h"
#include "share/chore_pace.h"

namespace atsfs {

// Others may be waiting for a brief turn to end, so its batch is small, and a gap follows it.
inline constexpr size_t brief_batch_blocks = 2048;
inline constexpr Duration brief_turn = 100ms;
// Other batches are large, so that each visit to a region frees more.
inline constexpr size_t batch_blocks = 32 * 1024;

class FreeBatch;

// What all freeing on a host shares.
struct Freeing {
  Regions& regions;
  ChorePace& pace;
  std::list<FreeBatch*> batches;
  RegionIndex last_visited;
  std::set<FileId> asking_for_space;  // clones that are being flattened
};

class FreeBatch {
 public:
  // Takes one block from the file, under a Pass, unless that has changed its mind.
  using Free = std::function<Task<Status>(Content&, Discarded, HeldRegion&)>;

  FreeBatch(ImageContext& context, Freeing& freeing, TidyTurn& turn, TidyQueue::Job& job,
            std::vector<Discarded> blocks, Free free);
  FreeBatch(const FreeBatch&) = delete;

  // Call one of these, once. Both end early with the turn, and skip regions that a peer owns.
  // This one spends `step` on the first region, and waits for the pace before each other.
  Task<Status> free_all(ChorePace::Step step);
  // This one is for a turn that others wait for. It works within the caller's step and those that
  // are to be had at once, and stops after `limit`. `awaited` is dropped once some frees are made.
  Task<Status> free_for(Duration limit, std::optional<Pass> awaited);

  bool is_complete() const { return unvisited_ == 0; }

 private:
  struct Share {
    FreeBatch* batch;
    std::span<const Discarded> blocks;
    Gate::Entry entry;
  };

  size_t first_in(RegionIndex region) const;
  bool goes_on() { return !is_complete() && !context_.session.is_fenced() && turn_.step(); }
  RegionIndex next_region();
  std::span<const Discarded> take_blocks_in(RegionIndex region);
  Task<> visit(RegionIndex index, ChorePace::Step step);
  Task<> free_blocks(std::span<const Discarded> blocks, HeldRegion& region);
  Task<Status> leave(TaskGroup& visits);

  ImageContext& context_;
  Freeing& freeing_;
  TidyTurn& turn_;
  TidyQueue::Job& job_;
  std::vector<Discarded> blocks_;  // in the order of the LUN
  const Free free_;
  std::vector<bool> is_visited_;
  size_t unvisited_, next_ = 0;
  std::optional<Pass> awaited_;
  Gate visitors_;
  Status status_;
};

// Asks the region's owner for it, once the job's pass has ended.
void note_wanted(TidyQueue::Job& job, RegionIndex region);

}  // namespace atsfs
