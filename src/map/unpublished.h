// What a writer's journal adds to a file's map on the disk, for a reader on another host. No I/O.
//
// In plane 0 it needs no leaf, and has the last word on every entry that a record is about. In a
// wide plane it lays the records over the leaf's entry, which may be older or newer than they are.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "map/record_effect.h"

namespace atsfs {

class Unpublished {
 public:
  void add(std::span<const JournalRecord> records);  // in the journal's order

  std::optional<uint64_t> size() const { return size_; }
  void forget_size() { size_.reset(); }
  // The entry at `logical`, where the disk has `published`.
  MapEntry over(LogicalBlock logical, MapEntry published) const;
  WideEntry over(Plane plane, LogicalBlock logical, WideEntry published) const;
  Plane last_plane() const { return last_plane_; }  // the root may not count it yet
  // It has given a block at some time, and nothing from mapped_end() on.
  bool has_mapped() const { return mapped_end_ != LogicalBlock{}; }
  LogicalBlock mapped_end() const { return mapped_end_; }
  // The disk's map may have some of them.
  size_t live_blocks() const { return blocks_.size() + wide_blocks_; }
  // The next MiB from `first` on to which it may give data in some plane, or logical_end.
  LogicalBlock next_mapped(LogicalBlock first) const;

 private:
  void add_hole(LogicalBlock first, LogicalBlock end);

  std::optional<uint64_t> size_;
  LogicalBlock mapped_end_;
  std::map<LogicalBlock, Block> blocks_;        // these outrank the holes
  std::map<LogicalBlock, LogicalBlock> holes_;  // from first to end; none overlap
  std::map<std::pair<LogicalBlock, Plane>, std::vector<RecordEffect>> wide_;
  Plane last_plane_;
  size_t wide_blocks_ = 0;
};

}  // namespace atsfs
