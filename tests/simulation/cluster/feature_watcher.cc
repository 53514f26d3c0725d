#include "tests/simulation/cluster/feature_watcher.h"

#include "layout/superblock.h"

namespace atsfs::sim {

Features features_on(san::Array& array) {
  SectorBytes bytes;
  array.peek(superblock_address, bytes);
  const auto volume = decode_superblock(bytes, superblock_address);
  return volume ? volume->superblock.features : Features{};
}

void check_features(san::Array& array, const Geometry& geometry, const Life& sender,
                    const san::CommandView& command) {
  if (command.ranges.empty()) return;
  const Sector address{command.ranges.front().first};
  const bool is_at_work = sender.has_mounted() || address >= geometry.journal_area;
  if (is_at_work && sender.known_features != newer_features) {
    const Features lacking = features_on(array) - sender.known_features;
    require(!lacking, "format", "{} wrote sector {}, though it lacks {}", sender.fate.name, address,
            to_string(lacking));
  }
}

}  // namespace atsfs::sim
