#include "locks/holdings.h"

#include <map>

namespace atsfs {

Holdings::Holdings(std::span<const LockedRange> locks) {
  struct Depth {
    int64_t all = 0, exclusive = 0;
  };
  std::map<uint64_t, Depth> steps;  // how the number of locks changes at each byte
  for (const auto& [range, exclusive] : locks) {
    ATSFS_ASSERT(range.first <= range.last && range.last <= snapshot_bytes.last);
    ++steps[range.first].all;
    --steps[range.last + 1].all;
    steps[range.first].exclusive += exclusive;
    steps[range.last + 1].exclusive -= exclusive;
  }
  Depth depth;
  for (const auto& [byte, step] : steps) {
    const bool was_locked = depth.all > 0;
    depth = {depth.all + step.all, depth.exclusive + step.exclusive};
    const bool is_locked = depth.all > 0, is_exclusive = depth.exclusive > 0;
    if (was_locked) ranges_.back().range.last = byte - 1;
    if (is_locked && (!was_locked || ranges_.back().exclusive != is_exclusive)) {
      ranges_.push_back({{byte, byte}, is_exclusive});
    }
  }
}

bool Holdings::conflicts_with(LockedRange lock) const {
  return std::ranges::any_of(ranges_, [&](LockedRange held) { return held.conflicts_with(lock); });
}

Holdings Holdings::with(LockedRange lock) const {
  std::vector<LockedRange> locks = ranges_;
  locks.push_back(lock);
  return Holdings(locks);
}

Holdings Holdings::around(const Holdings& needed) const {
  Holdings kept = *this;
  std::erase_if(kept.ranges_,
                [&](LockedRange held) { return !needed.conflicts_with({held.range, true}); });
  return kept;
}

}  // namespace atsfs
