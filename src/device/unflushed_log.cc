#include "device/unflushed_log.h"

#include <algorithm>
#include <map>

namespace atsfs {

// The fixed part also bounds the number of entries, and so the time that touches() takes.
uint64_t UnflushedLog::cost(const Entry& entry) {
  return KiB + (entry.data ? entry.extent.sectors * sector_bytes : 0);
}

void UnflushedLog::add_write(Sector first, Buffers from) {
  uint64_t bytes = total_bytes(from);
  auto data = std::make_unique_for_overwrite<uint8_t[]>(bytes);
  gather(from, {data.get(), bytes});
  memory_bytes_ +=
      cost(entries_.emplace_back(Entry{{first, bytes / sector_bytes}, std::move(data)}));
}

void UnflushedLog::add_zeros(Extent extent) {
  memory_bytes_ += cost(entries_.emplace_back(Entry{extent}));
}

void UnflushedLog::forget_before(Mark mark) {
  for (; first_ < mark; ++first_) {
    memory_bytes_ -= cost(entries_.front());
    entries_.pop_front();
  }
}

bool UnflushedLog::touches(Extent extent) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.extent.first < extent.first + extent.sectors &&
           extent.first < entry.extent.first + entry.extent.sectors;
  });
}

std::vector<UnflushedLog::Piece> UnflushedLog::newest_content() const {
  std::map<Sector, Piece> by_end;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    Sector at = entry->extent.first, end = at + entry->extent.sectors;
    while (at < end) {
      auto newer = by_end.upper_bound(at);
      if (newer != by_end.end() && newer->second.extent.first <= at) {
        at = newer->first;
        continue;
      }
      Sector stop = newer == by_end.end() ? end : std::min(end, newer->second.extent.first);
      uint64_t offset = (at - entry->extent.first) * sector_bytes;
      by_end[stop] = {{at, stop - at}, entry->data ? entry->data.get() + offset : nullptr};
      at = stop;
    }
  }
  std::vector<Piece> pieces;
  pieces.reserve(by_end.size());
  for (const auto& [end, piece] : by_end) pieces.push_back(piece);
  return pieces;
}

}  // namespace atsfs
