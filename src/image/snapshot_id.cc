#include "image/snapshot_id.h"

#include <xxhash.h>

namespace atsfs {
namespace {

constexpr uint64_t beyond_every_index = uint64_t(3) << 30;

}  // namespace

bool SnapshotId::is_inode_number(uint64_t number) {
  return (number & beyond_every_index) == beyond_every_index;
}

uint64_t SnapshotId::inode_number() const {
  const std::array<uint64_t, 3> words{file.inode_number(), epoch.value, identity.value};
  return XXH3_64bits(words.data(), sizeof words) >> 1 | beyond_every_index;
}

}  // namespace atsfs
