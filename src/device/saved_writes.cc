#include "device/saved_writes.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/assert.h"
#include "base/hooks.h"

// The same hash, by the widest instructions that this processor has: 70 ns for 4 KiB, and not 260.
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

namespace atsfs {

std::vector<Piece> newest_content(std::span<const Piece> oldest_first) {
  std::map<Sector, Piece> by_end;
  for (auto write = oldest_first.rbegin(); write != oldest_first.rend(); ++write) {
    if (write->is_in_doubt) continue;
    Sector at = write->extent.first, end = at + write->extent.sectors;
    while (at < end) {
      auto newer = by_end.upper_bound(at);
      if (newer != by_end.end() && newer->second.extent.first <= at) {
        at = newer->first;
        continue;
      }
      Sector stop = newer == by_end.end() ? end : std::min(end, newer->second.extent.first);
      uint64_t offset = (at - write->extent.first) * sector_bytes;
      by_end[stop] = {{at, stop - at}, write->data ? write->data + offset : nullptr, write->label};
      at = stop;
    }
  }
  std::vector<Piece> pieces;
  pieces.reserve(by_end.size());
  for (const auto& [end, piece] : by_end) pieces.push_back(piece);
  return pieces;
}

// Its data follows. One with no sectors says that the next entry did not fit before the ring's end.
struct SavedWrites::Header {
  static constexpr uint64_t bytes = 64;  // keeps the data on cache lines

  Extent extent;
  uint64_t data_bytes = 0;
  Label label;
  uint32_t is_in_doubt = 0;
  uint64_t sum = 0;

  // With its position, so that no entry of an earlier lap can pass for it.
  uint64_t sum_at(Position position, const uint8_t* entry) const {
    const uint64_t words[] = {position.value, extent.first.value,
                              extent.sectors, label.value,
                              is_in_doubt,    XXH3_64bits(entry + bytes, data_bytes)};
    return XXH3_64bits(words, sizeof words);
  }
};

SavedWrites::SavedWrites(LastingMemory& memory)
    : memory_(memory),
      lasting_ends_(memory.bytes().subspan<bytes_left_to_owner, Lasting<Ends>::bytes>()),
      ring_(memory.bytes().subspan(LastingMemory::always_backed_bytes)) {
  ATSFS_ASSERT(!ring_.empty() && ring_.size() % Header::bytes == 0);
}

SavedWrites::Position SavedWrites::next_lap(Position position) const {
  return {round_up(position.value, ring_.size())};
}

bool SavedWrites::back(Position position, uint64_t bytes) const {
  return memory_.back(at(position) + bytes - memory_.bytes().data());
}

Result<std::vector<Piece>> SavedWrites::read() const {
  const auto damaged = fail(Code::damaged, "their copy in the run directory is damaged");
  const std::optional<Ends> ends = lasting_ends_.load();
  if (!ends || ends->end - ends->first > ring_.size() || ends->first.value % Header::bytes != 0) {
    return damaged;
  }
  std::vector<Piece> pieces;
  for (Position position = ends->first; position < ends->end;) {
    Header header;
    if (!back(position, Header::bytes)) return damaged;
    std::memcpy(&header, at(position), sizeof header);
    const Position data = position + Header::bytes;
    if (header.data_bytes > next_lap(data) - data ||
        (header.data_bytes != 0 && header.data_bytes != header.extent.sectors * sector_bytes) ||
        !back(position, Header::bytes + header.data_bytes)) {
      return damaged;
    }
    const bool is_altered =
        header.sum != header.sum_at(position, at(position)) && guard("saved_writes_are_checked");
    if (is_altered) return damaged;
    if (header.extent.sectors > 0) {
      pieces.push_back({header.extent, header.data_bytes > 0 ? at(data) : nullptr, header.label,
                        header.is_in_doubt != 0});
    }
    position = header.extent.sectors > 0 ? data + header.data_bytes : next_lap(data);
  }
  return pieces;
}

void SavedWrites::clear() {
  ends_ = {};
  store_ends();
  set_resend_policy(ResendPolicy::compare);
  memory_.shrink();
}

void SavedWrites::store_ends() {
  lasting_ends_.store(ends_);
  memory_.note_change();
}

// One word needs no checksum against a kill.
std::atomic_ref<uint64_t> SavedWrites::resend_policy_word() const {
  constexpr uint64_t offset = bytes_left_to_owner + Lasting<Ends>::bytes;
  static_assert(offset + sizeof(uint64_t) <= LastingMemory::always_backed_bytes);
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(&memory_.bytes()[offset]));
}

ResendPolicy SavedWrites::resend_policy() const {
  return std::min(ResendPolicy{resend_policy_word().load()}, ResendPolicy::none);
}

void SavedWrites::set_resend_policy(ResendPolicy resend_policy) {
  if (resend_policy == this->resend_policy()) return;
  resend_policy_word().store(std::to_underlying(resend_policy));
  memory_.note_change();
}

std::optional<Piece> SavedWrites::add(Extent extent, Buffers data, Label label, bool is_in_doubt) {
  const uint64_t data_bytes = total_bytes(data), bytes = Header::bytes + data_bytes;
  ATSFS_ASSERT(extent.sectors > 0 && (data.empty() || data_bytes == extent.sectors * sector_bytes));
  const bool skips = bytes > next_lap(ends_.end + 1) - ends_.end;
  const Position place = skips ? next_lap(ends_.end) : ends_.end;
  if (place + bytes - ends_.first > ring_.size() || !back(place, bytes)) return std::nullopt;
  if (skips && !back(ends_.end, Header::bytes)) return std::nullopt;

  if (skips) put_header(ends_.end, {});
  uint8_t* copy = at(place) + Header::bytes;
  gather(data, {copy, data_bytes});
  put_header(place, {extent, data_bytes, label, is_in_doubt});
  ends_.end = place + bytes;
  store_ends();
  return Piece{extent, data.empty() ? nullptr : copy};
}

void SavedWrites::put_header(Position position, Header header) {
  header.sum = header.sum_at(position, at(position));
  std::memcpy(at(position), &header, sizeof header);
}

void SavedWrites::forget_before(Position position) {
  ATSFS_ASSERT(ends_.first <= position && position <= ends_.end);
  ends_.first = position;
  // So a host whose guests flush often keeps to a few pages, which stay in the processor's cache.
  if (ends_.first == ends_.end) ends_.first = ends_.end = next_lap(position);
  store_ends();
}

}  // namespace atsfs
