// Where a qcow2 image has what QEMU reads only as it opens the image. Plain data, and no I/O.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace atsfs::fuse {

struct Qcow2Parts {
  // Empty unless it is the header of a qcow2 image.
  static Qcow2Parts named_by(std::span<const uint8_t> bytes);

  bool operator==(const Qcow2Parts&) const = default;
  bool contain(uint64_t offset) const;

  // The first cluster, the L1 table, the table of refcounts, and that of snapshots.
  std::array<uint64_t, 4> starts{}, lengths{};
  bool has_bitmaps =
      false;  // which QEMU loads and marks too, at places that the header does not name
};

}  // namespace atsfs::fuse
