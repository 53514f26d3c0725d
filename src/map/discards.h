// The blocks that a file still owns but no longer shows: its own list of blocks to free.
//
//   live --discard()--> discarded --collect()--> freeable --free()--> hole
//     ^------------------revive()-------------------'
//
// A block is freed only while it is in `freeable_`, and a revival takes it out before it waits.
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
  // The map must have been checkpointed since it was collected, and reuse_count raised after that.
  Task<Status> free(Discarded discarded, HeldRegion& region);
  // Once the file has no other blocks.
  Task<Status> free_map_block(uint32_t index, HeldRegion& region);

 private:
  ImageContext& context_;
  JournalledMap& map_;
  BlockIo& io_;
  std::set<LogicalBlock> reviving_, freeable_;
  std::set<LogicalBlock> pages_;  // that may have discarded blocks, by their first entry
  Signal revived_;
};

}  // namespace atsfs
