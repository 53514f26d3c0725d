// What a writer's journal adds to a file's map on the disk, for a reader on another host. No I/O.
//
// It needs no leaf, and has the last word on every entry that a record is about.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "layout/journal.h"

namespace atsfs {

class Unpublished {
 public:
  void add(std::span<const JournalRecord> records);  // in the journal's order

  std::optional<uint64_t> size() const { return size_; }
  // The entry at `logical`, where the disk has `published`.
  MapEntry over(LogicalBlock logical, MapEntry published) const;
  // It has given a block at some time, and nothing from mapped_end() on.
  bool has_mapped() const { return mapped_end_ != LogicalBlock{}; }
  LogicalBlock mapped_end() const { return mapped_end_; }
  size_t live_blocks() const { return blocks_.size(); }  // the disk's map may have some of them
  // Or logical_end.
  LogicalBlock next_mapped(LogicalBlock first) const;

 private:
  void add_hole(LogicalBlock first, LogicalBlock end);

  std::optional<uint64_t> size_;
  LogicalBlock mapped_end_;
  std::map<LogicalBlock, Block> blocks_;        // these outrank the holes
  std::map<LogicalBlock, LogicalBlock> holes_;  // from first to end; none overlap
};

}  // namespace atsfs
