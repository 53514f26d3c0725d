#include "map/unpublished.h"

namespace atsfs {

void Unpublished::add(std::span<const JournalRecord> records) {
  for (const JournalRecord& record : records) {
    const RecordEffect effect = RecordEffect::of(record);
    if (effect.size) size_ = effect.size;
    if (effect.entries == 0) continue;
    if (effect.leaves_a_live_block()) mapped_end_ = std::max(mapped_end_, record.logical + 1);
    if (record.is_wide()) {
      wide_[{record.logical, record.plane}].push_back(effect);
      last_plane_ = std::max(last_plane_, record.plane);
      wide_blocks_ += effect.live > 0;
    } else if (effect.leaves_a_live_block()) {
      blocks_[record.logical] = record.block;
    } else if (effect.live < 0) {
      add_hole(record.logical, record.logical + effect.entries);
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

WideEntry Unpublished::over(Plane plane, LogicalBlock logical, WideEntry published) const {
  if (const auto found = wide_.find({logical, plane}); found != wide_.end()) {
    for (const RecordEffect& effect : found->second) published = effect.over(published);
  }
  return published;
}

LogicalBlock Unpublished::next_mapped(LogicalBlock first) const {
  const auto found = blocks_.lower_bound(first);
  const auto wide = wide_.lower_bound({first, {}});
  return std::min(found == blocks_.end() ? logical_end : found->first,
                  wide == wide_.end() ? logical_end : wide->first.first);
}

}  // namespace atsfs
