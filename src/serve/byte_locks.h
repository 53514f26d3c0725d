// The POSIX and open-file-description locks that processes on this host hold on one file.
//
// Locks of one owner never overlap. Neighbours are not merged, so a one-byte lock stays
// recognisable: that is how QEMU says what it needs of an image.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "image/handle.h"

namespace atsfs {

using LockOwner = Number<struct LockOwnerTag, uint64_t>;  // a process or an open file description
using OpeningId = Number<struct OpeningTag, uint64_t>;

struct ByteRange {
  uint64_t first = 0, last = 0;  // inclusive

  bool operator==(const ByteRange&) const = default;
  bool overlaps(ByteRange other) const { return first <= other.last && other.first <= last; }
};

inline constexpr ByteRange every_byte{0, INT64_MAX};
inline constexpr ByteRange qemu_reads{100, 100};
inline constexpr ByteRange qemu_writes{101, 101};
inline constexpr ByteRange qemu_forbids_writers{201, 201};

struct ByteLock {
  ByteRange range;
  bool exclusive = false;
  LockOwner owner;
  OpeningId opening;
  int process = 0;
};

class ByteLocks {
 public:
  std::optional<ByteLock> conflict_with(const ByteLock& wanted) const;
  // Replaces whatever the owner held in that range.
  void lock(const ByteLock& wanted);
  void unlock(LockOwner owner, ByteRange range);
  void drop_opening(OpeningId opening);

  size_t size() const { return locks_.size(); }
  // Whether unlocking that would leave one lock more.
  bool would_split(const ByteLock& unlocked) const;
  bool holds_any(LockOwner owner) const;
  bool holds_exactly(OpeningId opening, ByteRange range) const;
  // The lease that QEMU's locks through this opening ask for.
  Access access_for(OpeningId opening) const;

 private:
  std::vector<ByteLock> locks_;
};

}  // namespace atsfs
