// What one host has locked of one file, whichever of its processes hold it. No I/O.
//
// Each byte is free, shared or exclusive. The ranges are sorted, never overlap, and are as long as
// they can be, so that equal holdings are equal lists and take the least room on the disk.
#pragma once

#include <span>
#include <vector>

#include "layout/locks.h"

namespace atsfs {

class Holdings {
 public:
  Holdings() = default;
  // Each byte gets the strongest of the locks that cover it.
  explicit Holdings(std::span<const LockedRange> locks);

  bool operator==(const Holdings&) const = default;
  const std::vector<LockedRange>& ranges() const { return ranges_; }
  bool is_empty() const { return ranges_.empty(); }
  bool conflicts_with(LockedRange lock) const;
  bool covers(LockedRange lock) const { return with(lock) == *this; }

  Holdings with(LockedRange lock) const;
  // Those of our ranges that overlap any of `needed`, whole.
  Holdings around(const Holdings& needed) const;

 private:
  std::vector<LockedRange> ranges_;
};

}  // namespace atsfs
