#include "fuse/qcow2_tables.h"

namespace atsfs::fuse {
namespace {

constexpr size_t header_bytes = 96;
constexpr uint64_t magic = 0x514649fb, most_cluster_bits = 21;
constexpr uint64_t most_bytes_per_snapshot = 1024;  // QEMU's limit, on average

}  // namespace

Qcow2Tables Qcow2Tables::named_by(std::span<const uint8_t> header) {
  auto number = [&](size_t offset, size_t bytes) {
    uint64_t value = 0;
    for (const uint8_t byte : header.subspan(offset, bytes)) value = value << 8 | byte;
    return value;
  };
  if (header.size() < header_bytes || number(0, 4) != magic || number(20, 4) > most_cluster_bits)
    return {};
  const uint64_t cluster = uint64_t{1} << number(20, 4);
  return {.starts = {0, number(40, 8), number(48, 8), number(64, 8)},
          .lengths = {cluster, number(36, 4) * sizeof(uint64_t), number(56, 4) * cluster,
                      number(60, 4) * most_bytes_per_snapshot},
          .has_bitmaps = number(4, 4) >= 3 && (number(88, 8) & 1) != 0};
}

bool Qcow2Tables::contain(uint64_t offset) const {
  for (size_t table = 0; table < starts.size(); ++table) {
    if (offset >= starts[table] && offset - starts[table] < lengths[table]) return true;
  }
  return false;
}

}  // namespace atsfs::fuse
