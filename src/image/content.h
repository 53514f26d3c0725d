// A file's bytes, through one loading of its map: the data path. Whether this host may read or
// change them is for Image to decide; each lease, and each view without one, has its own Content.
//
// Invariants:
// - A change is acknowledged only when every record of this file so far is on the device. So a
//   second write into a new block cannot be acknowledged before the first one's mapping.
// - Every command holds the range lock, so no I/O to a block is in flight once it is discarded.
// - A discarded block is freed only while it is in `freeable_`, which a revival takes it out of.
#pragma once

#include "image/context.h"
#include "image/handle.h"
#include "image/range_lock.h"

namespace atsfs {

struct Discarded {
  LogicalBlock logical;
  Block block;
};

class Content : public std::enable_shared_from_this<Content> {
 public:
  Content(ImageContext& context, const ChosenPage<RootPage>& root, Tenure tenure);

  const RootPage& root() const { return map_.root(); }
  WallTime written_at() const { return std::max(root().written_at, written_at_); }
  Tenure tenure() const { return tenure_; }

  // content.cc: reading and writing.
  Task<Result<uint64_t>> read(uint64_t offset, Buffers into);
  // Returns how many blocks it mapped.
  Task<Result<uint32_t>> write(uint64_t offset, Buffers from);
  Task<Result<uint64_t>> append(Buffers from);
  Task<Status> reserve(uint64_t offset, uint64_t length, bool keep_size);
  Task<Result<uint64_t>> seek(uint64_t offset, bool for_data);
  // Before a tenure's first change.
  bool is_touched() const { return touched_; }
  Task<Status> touch();

  // content_discard.cc: zeroing, discarding and freeing.
  Task<Status> truncate(uint64_t size);
  Task<Status> zero(uint64_t offset, uint64_t length, ZeroMode mode, bool keep_size);
  // Zeroes whatever a crash may have left beyond the end of the file.
  Task<Status> scrub();
  Task<Status> discard_everything();
  // Up to `limit` discarded blocks from `cursor` on, which it advances. They become freeable.
  Task<Result<std::vector<Discarded>>> collect_discarded(LogicalBlock& cursor, size_t limit);
  // The map must have been checkpointed since it was collected, and reuse_count raised after that.
  Task<Status> free(Discarded discarded, HeldRegion& region);
  Task<Status> free_map_block(uint32_t index, HeldRegion& region);

  // content_checkpoint.cc
  bool needs_checkpoint() const { return map_.needs_checkpoint(); }
  static Task<Status> checkpoint(std::vector<std::shared_ptr<Content>> contents, Lane lane);
  void note_change_ended() { has_unpublished_change_ = true; }
  // A checkpoint that includes every change that has ended, and the time of the last.
  Task<Status> publish();
  // The last checkpoint of a tenure. Nothing may be in flight.
  Task<Status> finish();
  void retire() { retired_ = true; }

 private:
  using Ticket = RangeLock::Ticket;
  struct Mapped {
    Block block;
    bool is_new = false;
  };

  Task<Status> load(LogicalBlock logical);
  Task<> read_ahead(std::shared_ptr<Content> self);
  bool has_room() const;
  // Returns with the page loaded and room for a step, both until the next wait.
  Task<Status> prepare_step(LogicalBlock logical);
  void commit(JournalRecord record, HeldRegion* region = nullptr);
  Task<Status> acknowledgeable();
  Status check_extension(uint64_t end) const;
  Task<Status> extend(uint64_t end);

  Task<Status> read_piece(uint64_t offset, Buffers into);
  Task<Status> write_piece(uint64_t offset, Buffers from, uint32_t& mapped);
  Task<Status> write_within(Block block, uint64_t offset, Buffers from);
  // Makes `logical` live, and the file at least `end` bytes long.
  Task<Result<Mapped>> make_live(LogicalBlock logical, uint64_t end);
  Task<Status> revive(LogicalBlock logical, Block block);

  Task<Status> zero_in_place(uint64_t begin, uint64_t end);
  Task<Status> zero_part_of_block(uint64_t begin, uint64_t end);
  Task<Status> discard(LogicalBlock first, LogicalBlock end, bool locked);
  Task<Status> clear_beyond_end();

  ImageContext& context_;
  Session& session_;
  BlockMap map_;
  const Tenure tenure_;
  Sequence last_record_;
  WallTime written_at_;
  bool touched_ = false, scrub_due_, read_ahead_begun_ = false, retired_ = false;
  bool has_unpublished_change_ = false;
  std::set<LogicalBlock> reviving_, freeable_;
  std::set<LogicalBlock> pages_with_discards_;  // by their first entry; a superset
  RangeLock ranges_;
  Semaphore commands_, touching_, appending_, checkpointing_;
  Signal revived_;
};

inline LogicalBlock block_at(uint64_t offset) { return {uint32_t(offset / block_bytes)}; }
inline LogicalBlock block_after(uint64_t end) { return {uint32_t(divide_up(end, block_bytes))}; }
inline uint64_t offset_of(LogicalBlock logical) { return logical.value * block_bytes; }
inline LogicalBlock page_start(LogicalBlock logical) {
  return is_direct(logical) ? LogicalBlock{} : first_logical(leaf_of(logical));
}
// It has discarded blocks, or a crash may have left blocks beyond its end.
inline bool needs_tidying(const RootPage& root) {
  return root.discarded_blocks > 0 || (root.unclean && root.mapped_end > root.size_in_blocks());
}
Status check_range(uint64_t offset, uint64_t length);

}  // namespace atsfs
