#include "fuse/qcow2_parts.h"

#include "layout/qcow2.h"

namespace atsfs::fuse {
namespace {

constexpr size_t version_at = 4, autoclear_features_at = 88, header_bytes = 96;
constexpr uint64_t most_bytes_per_snapshot = 1024;  // QEMU's limit, on average

}  // namespace

Qcow2Parts Qcow2Parts::named_by(std::span<const uint8_t> bytes) {
  const auto header = bytes.size() < header_bytes ? std::nullopt : qcow2::Header::parse(bytes);
  if (!header) return {};
  return {.starts = {0, header->l1_table, header->refcount_table, header->snapshot_table},
          .lengths = {header->cluster_bytes, header->l1_bytes, header->refcount_bytes,
                      header->snapshots * most_bytes_per_snapshot},
          .has_bitmaps = qcow2::number_at(bytes, version_at, 4) == 3 &&
                         (qcow2::number_at(bytes, autoclear_features_at, 8) & 1) != 0};
}

bool Qcow2Parts::contain(uint64_t offset) const {
  for (size_t table = 0; table < starts.size(); ++table) {
    if (offset >= starts[table] && offset - starts[table] < lengths[table]) return true;
  }
  return false;
}

}  // namespace atsfs::fuse
