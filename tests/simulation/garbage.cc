#include "tests/simulation/garbage.h"

#include "layout/versions.h"
#include "lease/file_records.h"

namespace atsfs::sim {
namespace {

template <typename Page>
std::optional<Page> peek(SimulatedCluster& cluster, PageAddress address, FileId file) {
  Bytes first(page_bytes), second(page_bytes);
  cluster.array().peek(address.copies[0], first);
  cluster.array().peek(address.copies[1], second);
  const auto chosen = choose_copy<Page>({first, second}, cluster.geometry(), address, file);
  return chosen ? std::optional(chosen->page) : std::nullopt;
}

MapEntry entry_in_plane_0(SimulatedCluster& cluster, const RootPage& root, LogicalBlock logical) {
  if (is_direct(logical)) return root.entries[logical.value];
  const LeafIndex leaf = leaf_of(logical);
  if (!root.has_leaf(leaf)) return {};
  const auto page = peek<LeafPage>(cluster, root.leaf_address(leaf), root.file);
  return page ? page->entries[logical - first_logical(leaf)] : MapEntry{};
}

std::map<LogicalBlock, Versions> versions_of(SimulatedCluster& cluster, const RootPage& root) {
  std::map<LogicalBlock, Versions> all;
  for (Plane plane{1}; plane.value <= root.planes; ++plane) {
    const auto header = peek<PlaneHeader>(cluster, root.header_address(plane), root.file);
    for (LeafIndex leaf; header && first_wide_logical(leaf) < wide_end; ++leaf) {
      if (!header->has_leaf(leaf)) continue;
      const auto page = peek<WideLeaf>(cluster, header->leaf_address(leaf), root.file);
      for (uint32_t index = 0; page && index < wide_leaf_entries; ++index) {
        if (page->entries[index].is_empty()) continue;
        all[first_wide_logical(leaf) + index].push_back({page->entries[index], plane});
      }
    }
  }
  for (auto& [logical, versions] : all) {
    std::ranges::sort(versions, std::greater(), &Version::epoch);
    const MapEntry base = entry_in_plane_0(cluster, root, logical);
    if (base.is_live()) versions.push_back(Version::in_plane_0(base));
  }
  return all;
}

// Versions that have the same viewers need one block between them, and none if nobody reads them.
// One with no pages was left by a failed write, which makes no collection due.
uint64_t spare_blocks(const Versions& versions, const std::vector<Sight>& sights,
                      bool& awaits_a_block) {
  std::set<Block> read;
  for (const Sight& sight : sights) {
    for (const PageSource& source : resolve(versions, sight, PageRun::whole())) {
      read.insert(source.block);
    }
  }
  std::set<std::vector<bool>> with_a_block, with_zeros;
  uint64_t spare = 0;
  for (const Version& version : versions) {
    std::vector<bool> audience;
    audience.reserve(sights.size());
    for (const Sight& sight : sights) audience.push_back(sight.has(version.epoch));
    if (!version.entry.is_live()) {
      with_zeros.insert(audience);
    } else if (!version.mask.is_empty()) {
      const bool is_needed =
          read.contains(version.entry.block()) && with_a_block.insert(audience).second;
      spare += !is_needed;
      awaits_a_block |= is_needed && with_zeros.contains(audience);
    }
  }
  return spare;
}

void add_file(SimulatedCluster& cluster, const RootPage& root, Garbage& garbage) {
  const auto table = peek<SnapshotTable>(cluster, root.table_address(), root.file);
  // What a death between a cut and its seal has left is for the file's next writer to notice.
  if (!table || (root.newest_epoch > table->epoch && !root.collection_due)) return;
  std::vector<Sight> sights{Sight::of_image(*table)};
  for (const SnapshotRow& row : table->snapshots) sights.push_back(Sight::of(*table, row.epoch));
  bool awaits_a_block = false;
  for (const auto& [logical, versions] : versions_of(cluster, root)) {
    garbage.blocks += spare_blocks(versions, sights, awaits_a_block);
  }
  garbage.collections_due += root.collection_due && !awaits_a_block;
  garbage.branches += table->branches.size();
}

}  // namespace

Garbage find_garbage(SimulatedCluster& cluster) {
  const Geometry& geometry = cluster.geometry();
  Garbage garbage;
  for (FileIndex index; index.value < geometry.files; ++index) {
    Bytes pair(2 * sector_bytes);
    cluster.array().peek(geometry.lease(index), pair);
    const Result<FileRecords> records = decode_file(pair, geometry, index);
    if (!records || !records->is_linked() || records->inode.kind == FileKind::directory) continue;
    const auto root =
        peek<RootPage>(cluster, root_address(geometry, index), {index, records->lease.generation});
    if (root && root->has_table) add_file(cluster, *root, garbage);
  }
  return garbage;
}

}  // namespace atsfs::sim
