// The locks that hosts hold on one regular file, and those that they wait for.
//
// The record lies where a directory has its own name bucket. An index is only ever one or the
// other, so each reads the other kind as an empty record of that generation.
#pragma once

#include <algorithm>
#include <vector>

#include "layout/envelope.h"

namespace atsfs {

struct ByteRange {
  uint64_t first = 0, last = 0;  // inclusive

  auto operator<=>(const ByteRange&) const = default;
  bool overlaps(ByteRange other) const { return first <= other.last && other.first <= last; }
};

inline constexpr ByteRange every_byte{0, INT64_MAX};
// flock(2) never meets fcntl(2), so it locks a byte that no range of theirs reaches or adjoins.
inline constexpr ByteRange flock_byte{every_byte.last + 2, every_byte.last + 2};

// Whoever needs the snapshot of that epoch to stay shares this byte of its
// image, and a deletion has it alone.
constexpr ByteRange snapshot_byte(uint32_t epoch) {
  const uint64_t byte = flock_byte.last + 2 + epoch;
  return {byte, byte};
}
inline constexpr ByteRange snapshot_bytes{snapshot_byte(0).first, snapshot_byte(UINT32_MAX).last};

struct LockedRange {
  ByteRange range;
  bool exclusive = false;

  auto operator<=>(const LockedRange&) const = default;
  bool conflicts_with(LockedRange other) const {
    return range.overlaps(other.range) && (exclusive || other.exclusive);
  }
};

inline constexpr size_t max_locking_hosts = 64;

// One lock, and every host that has just that one. So 48 readers of a range cost one entry.
struct LockEntry {
  LockedRange lock;
  bool waiting = false;  // they do not hold it yet
  uint64_t hosts = 0;    // a bit for each position in the record's list

  bool has(size_t position) const { return hosts >> position & 1; }
  static void fields(auto& codec, auto& self) {
    codec(self.lock.range.first, self.lock.range.last, self.lock.exclusive, self.waiting,
          self.hosts);
  }
};

struct LockRecord {
  static constexpr Magic magic{'L', 'O', 'C', 'K'};
  static constexpr Magic alternates_with{'N', 'A', 'M', 'E'};
  static constexpr const char* title = "lock record";
  static constexpr bool may_be_blank = false;

  uint32_t generation = 0;
  std::vector<LockEntry> entries;
  std::vector<Incarnation> hosts;  // in the order in which waiters are served

  std::vector<Incarnation> hosts_with(ByteRange bytes) const {
    std::vector<Incarnation> found;
    for (const LockEntry& entry : entries) {
      if (entry.waiting || !entry.lock.range.overlaps(bytes)) continue;
      for (size_t position = 0; position < hosts.size(); ++position) {
        if (entry.has(position)) found.push_back(hosts[position]);
      }
    }
    return found;
  }

  static void fields(auto& codec, auto& self) { codec(self.generation, self.entries, self.hosts); }
  bool is_valid(const Geometry& geometry) const {
    auto is_host = [&](Incarnation host) {
      return host && geometry.has_slot(host) && std::ranges::count(hosts, host) == 1;
    };
    auto is_entry = [&](const LockEntry& entry) {
      const ByteRange range = entry.lock.range;
      auto is_within = [&](ByteRange all) {
        return all.first <= range.first && range.first <= range.last && range.last <= all.last;
      };
      return (is_within(every_byte) || is_within(flock_byte) || is_within(snapshot_bytes)) &&
             size_t(std::bit_width(entry.hosts)) <= hosts.size();
    };
    return hosts.size() <= max_locking_hosts && std::ranges::all_of(hosts, is_host) &&
           std::ranges::all_of(entries, is_entry);
  }
};

}  // namespace atsfs
