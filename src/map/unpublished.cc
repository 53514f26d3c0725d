#include "map/unpublished.h"

namespace atsfs {

void Unpublished::add(std::span<const JournalRecord> records) {
  for (const JournalRecord& record : records) {
    switch (record.change) {
      case Change::map:
      case Change::revive:
        blocks_[record.logical] = record.block;
        mapped_end_ = std::max(mapped_end_, record.logical + 1);
        break;
      case Change::discard:
        add_hole(record.logical, record.logical + record.count);
        break;
      case Change::resize:
        size_ = record.value;
        break;
      case Change::free:  // of an entry that has been a hole since its discard
      case Change::add_map_block:
      case Change::free_map_block:
      case Change::touch:
        break;
    }
  }
}

void Unpublished::add_hole(LogicalBlock first, LogicalBlock end) {
  blocks_.erase(blocks_.lower_bound(first), blocks_.lower_bound(end));
  auto next = holes_.upper_bound(end);
  while (next != holes_.begin() && std::prev(next)->second >= first) {
    --next;
    first = std::min(first, next->first);
    end = std::max(end, next->second);
    next = holes_.erase(next);
  }
  holes_[first] = end;
}

MapEntry Unpublished::over(LogicalBlock logical, MapEntry published) const {
  if (const auto found = blocks_.find(logical); found != blocks_.end()) {
    return MapEntry::live(found->second);
  }
  const auto after = holes_.upper_bound(logical);
  return after != holes_.begin() && logical < std::prev(after)->second ? MapEntry{} : published;
}

LogicalBlock Unpublished::next_mapped(LogicalBlock first) const {
  const auto found = blocks_.lower_bound(first);
  return found == blocks_.end() ? logical_end : found->first;
}

}  // namespace atsfs
