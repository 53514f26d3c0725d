// The journals of all active hosts, as they stood when a reading began, and what was added to them
// while it ran.
//
// No block changes hands without a journal record, and no page or bitmap is ahead of the journal.
// So pages and bitmaps read at any time after begin(), with the first kind of record applied, are
// exact about every block and file that the second kind does not name.
#pragma once

#include <map>
#include <set>
#include <span>
#include <unordered_set>

#include "base/signal.h"
#include "check/reading/registry.h"
#include "layout/journal.h"
#include "layout/region.h"

namespace atsfs::check {

using Records = std::span<const SequencedRecord>;

// Both copies of some pages that lie in a row.
class JournalRun {
 public:
  static Task<Result<JournalRun>> read(const Reader& reader, SlotIndex slot, Sequence first,
                                       uint32_t pages);

  JournalCopies copies(uint32_t page) const;

 private:
  std::array<Bytes, 2> bytes_;
};

class Journals {
 public:
  explicit Journals(const Reader& reader) : reader_(reader), stop_requested_(reader.runtime()) {}

  Task<Status> begin();

  // The records from before the start that replay would apply under this claim, in order.
  Records of_file(FileIndex file, const Found<LeaseRecord>& lease) const;  // none if it is damaged
  Records of_region(RegionIndex region, const RegionRecord& claim) const;
  uint64_t record_count() const { return record_count_; }
  // The sum over the slots and their records. Nothing if a slot is damaged.
  std::optional<uint64_t> used_at_start() const;

  // Keeps up with the hosts until stop(), and then catches up once more.
  Task<Status> follow();
  void stop();
  const Registry& registry() const { return latest_; }

  // A host came or went, or its ring wrapped between two polls, so records may have been missed.
  bool has_gaps() const { return !gaps_.empty(); }
  bool has_gaps(SlotIndex slot) const { return gaps_.contains(slot); }
  bool is_still() const { return !has_gaps() && changed_files_.empty(); }
  bool has_changed(FileIndex file) const { return changed_files_.contains(file.value); }
  // With gaps, the records from before the start are not to be relied on either.
  std::vector<Block> changed_blocks() const;
  // Those that have changed hands since the start, and whether each was in use then.
  const std::map<Block, bool>& later_blocks() const { return later_blocks_; }

  // Looks for what would stop a replay, such as a durable page that is lost in both copies.
  Task<Result<std::optional<Error>>> find_damage(Incarnation host) const;

 private:
  struct Cursor {
    Incarnation host;  // none if the slot is not active
    Sequence next;
  };
  // The index of a file or a region, its owner, and the tenure.
  using Claim = std::tuple<uint32_t, Incarnation, Tenure>;
  using RecordsByClaim = std::map<Claim, std::vector<SequencedRecord>>;

  Task<Status> poll();
  Task<Status> catch_up(SlotIndex slot);
  void note(Incarnation host, const SequencedRecord& record);

  const Reader& reader_;
  Registry at_start_, latest_;
  std::vector<Cursor> cursors_;
  bool has_begun_ = false, stopping_ = false;
  std::set<SlotIndex> gaps_;
  Signal stop_requested_;

  RecordsByClaim by_file_, by_region_;
  uint64_t record_count_ = 0;
  int64_t used_change_ = 0;
  std::unordered_set<uint32_t> changed_files_;
  std::vector<Block> earlier_blocks_;
  std::map<Block, bool> later_blocks_;
};

}  // namespace atsfs::check
