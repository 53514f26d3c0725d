// The blocks that a file still owns but no longer shows: its own list of blocks to free.
//
//   live --discard()--> discarded --collect()--> freeable --free()--> hole
//     ^------------------revive()-------------------'
//
// A block is freed only while it is freeable, and a revival ends that before it waits.
#pragma once

#include "map/block_io.h"
#include "map/journalled_map.h"

namespace atsfs {

struct Discarded {
  LogicalBlock logical;
  Block block;
};

class Discards {
 public:
  Discards(ImageContext& context, JournalledMap& map, BlockIo& io);

  // Within one page, whose range the caller has locked. Returns whether any block was live.
  Task<Result<bool>> discard(LogicalBlock first, uint32_t count);
  // Zeroes the block and makes it live, or waits for another request that is doing so. The caller
  // looks at the entry again.
  Task<Status> revive(Discarded discarded);

  // Up to `limit` blocks from `cursor` on, which it advances. Only these are freeable afterwards.
  Task<Result<std::vector<Discarded>>> collect(LogicalBlock& cursor, size_t limit);
  // A block is hidden once a checkpoint has had its discard, and reuse_count has risen after that.
  // One raise hides all that was discarded before its checkpoint, so most batches need none.
  uint64_t last_discard() const { return last_discard_; }
  void note_hidden(uint64_t through) { hidden_through_ = through; }
  bool are_collected_hidden() const { return last_collected_ <= hidden_through_; }
  // It must be hidden.
  Task<Status> free(Discarded discarded, HeldRegion& region);
  // Once the file has no other blocks.
  Task<Status> free_map_block(uint32_t index, HeldRegion& region);

 private:
  // Returns whether it was freeable.
  bool end_freeable(LogicalBlock logical);

  ImageContext& context_;
  JournalledMap& map_;
  BlockIo& io_;
  std::set<LogicalBlock> reviving_;
  // The last collection, in order. A million blocks may be waiting on a host, so it is no set.
  std::vector<LogicalBlock> collected_;
  std::vector<bool> is_freeable_;
  // Discards are numbered, and those of earlier tenures count as the first.
  uint64_t last_discard_ = 1, last_collected_ = 0, hidden_through_ = 0;
  // Those that may have discarded blocks, by their first entry, each with its last discard.
  std::map<LogicalBlock, uint64_t> pages_;
  Signal revived_;
};

}  // namespace atsfs
