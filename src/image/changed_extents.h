// Where two snapshots of a file may differ.
#pragma once

#include <cstdint>
#include <vector>

namespace atsfs {

struct ChangedExtent {
  uint64_t offset = 0, length = 0;
  bool is_zero = false;  // if not, it may still read as zeros

  bool operator==(const ChangedExtent&) const = default;
};

// A part of a list of changes.
struct Changes {
  std::vector<ChangedExtent> extents;  // in order
  uint64_t end = 0;                    // where the next part begins, or the snapshot's size

  void add(ChangedExtent extent) {
    ChangedExtent* const last = extents.empty() ? nullptr : &extents.back();
    if (last && last->offset + last->length == extent.offset && last->is_zero == extent.is_zero) {
      last->length += extent.length;
    } else {
      extents.push_back(extent);
    }
  }
};

}  // namespace atsfs
