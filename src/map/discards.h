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
  Plane plane;
};

Status check_used(const HeldRegion& region, Block block);

class Discards {
 public:
  Discards(ImageContext& context, JournalledMap& map, BlockIo& io);

  // Within one page of plane 0, whose range the caller has locked. Returns whether any was live.
  // It does nothing while a snapshot shares plane 0.
  Task<Result<bool>> discard(LogicalBlock first, uint32_t count);
  // In a step, for a version in a wide plane that has a live block. It becomes a MiB of zeros.
  void discard(LogicalBlock logical, const Version& version);
  // For a deleted file: discards every such version. From then on no snapshot counts.
  Task<Status> discard_wide_planes();
  bool is_deleted() const { return is_deleted_; }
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

  // For a deleted file that has no data left: the records that would free its map blocks, and
  // those that would then free its index blocks. Each kind needs a fresh tenure, or a checkpoint or
  // a replay could write a page into a block that another file has by then.
  Task<Result<std::vector<JournalRecord>>> frees_of_map_blocks();
  std::vector<JournalRecord> frees_of_index_blocks() const;
  Task<Status> commit_free(JournalRecord record, HeldRegion& region);

 private:
  // The MiB that one page of plane 0 covers, by the first of them, in some plane.
  using Span = std::pair<LogicalBlock, Plane>;
  using Place = std::pair<LogicalBlock, Plane>;

  void note_discard(LogicalBlock logical, Plane plane);
  Task<Status> list_wide_spans();
  Task<Status> collect_span(Span span, std::vector<Discarded>& found);
  // Returns whether the entry is discarded.
  bool collect_entry(Place place, MapEntry entry, std::vector<Discarded>& found);
  // Returns whether it was freeable.
  bool end_freeable(Place place);
  JournalRecord record_of(Change change, Discarded discarded);

  ImageContext& context_;
  JournalledMap& map_;
  BlockIo& io_;
  std::set<Place> reviving_;
  // The last collection, in order. A million blocks may be waiting on a host, so it is no set.
  std::vector<Place> collected_;
  std::vector<bool> is_freeable_;
  // Discards are numbered, and those of earlier tenures count as the first.
  uint64_t last_discard_ = 1, last_collected_ = 0, hidden_through_ = 0;
  // Those that may have discarded blocks, each with its last discard.
  std::map<Span, uint64_t> spans_;
  bool lacks_wide_spans_ = false;  // of earlier tenures, which need the headers
  bool is_deleted_ = false;
  Signal revived_;
};

}  // namespace atsfs
