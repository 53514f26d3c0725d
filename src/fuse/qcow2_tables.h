// Where a qcow2 image has what QEMU reads only as it opens the image. Plain data, and no I/O.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace atsfs::fuse {

struct Qcow2Tables {
  // Empty unless `header` is a qcow2 image's.
  static Qcow2Tables named_by(std::span<const uint8_t> header);

  bool operator==(const Qcow2Tables&) const = default;
  bool contain(uint64_t offset) const;

  // The first cluster, the L1 table, the table of refcounts, and that of snapshots.
  std::array<uint64_t, 4> starts{}, lengths{};
  bool has_bitmaps =
      false;  // which QEMU loads and marks too, at places that the header does not name
};

}  // namespace atsfs::fuse
