// What atsfs reads of QEMU's format. It writes none of it.
#pragma once

#include <endian.h>

#include <cstring>
#include <optional>

#include "base/buffers.h"

namespace atsfs::qcow2 {

inline constexpr std::array<uint8_t, 4> magic{'Q', 'F', 'I', 0xfb};
inline constexpr uint64_t entry_bytes = 8;

inline uint64_t number_at(std::span<const uint8_t> bytes, uint64_t offset, uint64_t width) {
  uint64_t big_endian = 0;
  std::memcpy(&big_endian, bytes.subspan(offset, width).data(), width);
  return be64toh(big_endian) >> (64 - 8 * width);
}

// Where an entry of an L1 table, or of the table of refcounts, points. 0 if it is unused.
inline uint64_t table_at(std::span<const uint8_t> entries, uint64_t offset) {
  return number_at(entries, offset, entry_bytes) & 0x00ff'ffff'ffff'fe00;
}

// Any guest can write one at the start of its raw disk, so no field can be trusted.
struct Header {
  static constexpr uint64_t telling_bytes = 24;  // these say whether it is one

  uint64_t cluster_bytes, disk_bytes;
  uint64_t l1_table, l1_bytes, refcount_table, refcount_bytes;
  uint64_t snapshot_table, snapshots;

  static std::optional<Header> parse(std::span<const uint8_t> bytes) {
    const uint64_t version = number_at(bytes, 4, 4), cluster_bits = number_at(bytes, 20, 4);
    const bool is_qcow2 = std::memcmp(bytes.data(), magic.data(), magic.size()) == 0 &&
                          (version == 2 || version == 3) && cluster_bits >= 9 && cluster_bits <= 21;
    if (!is_qcow2) return std::nullopt;
    return Header{.cluster_bytes = uint64_t(1) << cluster_bits,
                  .disk_bytes = number_at(bytes, 24, 8),
                  .l1_table = number_at(bytes, 40, 8),
                  .l1_bytes = number_at(bytes, 36, 4) * entry_bytes,
                  .refcount_table = number_at(bytes, 48, 8),
                  .refcount_bytes = number_at(bytes, 56, 4) << cluster_bits,
                  .snapshot_table = number_at(bytes, 64, 8),
                  .snapshots = number_at(bytes, 60, 4)};
  }
};

// One of the snapshots that QEMU keeps inside an image.
struct Snapshot {
  static constexpr uint64_t fixed_bytes = 40;

  uint64_t l1_table, l1_bytes;
  uint64_t bytes;  // from its start to the next one's

  static Snapshot parse(std::span<const uint8_t> bytes) {
    const uint64_t rest =
        number_at(bytes, 12, 2) + number_at(bytes, 14, 2) + number_at(bytes, 36, 4);
    return {number_at(bytes, 0, 8), number_at(bytes, 8, 4) * entry_bytes,
            round_up(fixed_bytes + rest, entry_bytes)};
  }
};

}  // namespace atsfs::qcow2
