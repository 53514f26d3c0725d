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

std::map<LogicalBlock, Versions> versions_of(SimulatedCluster& cluster, const RootPage& root,
                                             std::set<Block>& packs) {
  std::map<LogicalBlock, Versions> all;
  for (Plane plane{1}; plane.value <= root.planes; ++plane) {
    const auto header = peek<PlaneHeader>(cluster, root.header_address(plane), root.file);
    for (LeafIndex leaf; header && first_wide_logical(leaf) < wide_end; ++leaf) {
      if (!header->has_leaf(leaf)) continue;
      const auto page = peek<WideLeaf>(cluster, header->leaf_address(leaf), root.file);
      for (uint32_t index = 0; page && index < wide_leaf_entries; ++index) {
        if (page->entries[index].owns_a_pack()) packs.insert(page->entries[index].entry.block());
        if (page->entries[index].epoch == Epoch{}) continue;
        all[first_wide_logical(leaf) + index].push_back({page->entries[index], plane});
      }
    }
  }
  for (auto& [logical, versions] : all) {
    std::ranges::sort(versions, std::greater(), &Version::rank);
    const MapEntry base = entry_in_plane_0(cluster, root, logical);
    if (base.is_live()) versions.push_back(Version::in_plane_0(base));
  }
  return all;
}

// Versions that have the same viewers need one block between them, and none if nobody reads them.
// What a cloned snapshot sees is not merged.
// One with no pages was left by a failed write, which makes no collection due.
uint64_t spare_blocks(const Versions& versions, const std::vector<Sight>& sights,
                      const std::vector<Sight>& cloned, Epoch present, bool& awaits_a_block) {
  std::set<Block> read;
  for (const Sight& sight : sights) {
    for (const PageSource& source : resolve(versions, sight, PageRun::whole())) {
      read.insert(source.block);
    }
  }
  std::set<std::vector<bool>> with_a_block, with_zeros, packed_on_top;
  uint64_t spare = 0;
  for (const Version& version : versions) {
    std::vector<bool> audience;
    audience.reserve(sights.size());
    for (const Sight& sight : sights) audience.push_back(sight.has(version.epoch));
    const bool is_cloned =
        std::ranges::any_of(cloned, [&](const Sight& sight) { return sight.has(version.epoch); });
    // A packed version is merged down for free. Anything else under it needs a block.
    const bool is_under_a_packed_one = packed_on_top.erase(audience) && !is_cloned;
    spare += is_under_a_packed_one && version.entry.is_live();
    awaits_a_block |= is_under_a_packed_one && !version.entry.is_live();
    if (version.is_packed()) {
      packed_on_top.insert(audience);
      // What a guest covers later, and no snapshot sees, waits for the next snapshot or deletion.
      const bool is_left_for_later = sights.size() > 1 && std::ranges::count(audience, true) == 1 &&
                                     audience[0] && versions[0].epoch >= present;
      spare += !read.contains(version.packed.pack) && !is_left_for_later;
      awaits_a_block |= !is_cloned && with_zeros.contains(audience);
    } else if (!version.entry.is_live()) {
      with_zeros.insert(audience);
    } else if (!version.mask.is_empty()) {
      const bool is_needed = read.contains(version.entry.block()) &&
                             (is_cloned || with_a_block.insert(audience).second);
      spare += !is_needed;
      awaits_a_block |= is_needed && !is_cloned && with_zeros.contains(audience);
    }
  }
  return spare;
}

void add_file(SimulatedCluster& cluster, const RootPage& root, bool is_linked,
              const std::vector<CloneOrigin>& origins, Garbage& garbage) {
  const auto table = root.has_table ? peek<SnapshotTable>(cluster, root.table_address(), root.file)
                                    : SnapshotTable{.epoch = root.newest_epoch};
  garbage.flattenings += is_linked && root.is_flattening && table && !table->may_have_clones();
  // What a death between a cut and its seal has left is for the file's next writer to notice.
  if (!table || (root.newest_epoch > table->epoch && !root.collection_due)) return;
  std::vector<Sight> sights, cloned;
  if (is_linked) sights.push_back(Sight::of_image(*table));
  for (const SnapshotRow& row : table->snapshots) {
    sights.push_back(Sight::of(*table, row.epoch));
    if (row.state != SnapshotState::plain) cloned.push_back(sights.back());
    garbage.collections_due += (row.state == SnapshotState::closing || !is_linked) &&
                               std::ranges::count(origins, CloneOrigin{root.file, row.epoch}) == 0;
  }
  if (root.is_flattening && is_linked) return;  // its copies are merged once that has ended
  bool awaits_a_block = false;
  std::set<Block> unused_packs;
  for (const auto& [logical, versions] : versions_of(cluster, root, unused_packs)) {
    garbage.blocks += spare_blocks(versions, sights, cloned, table->epoch, awaits_a_block);
    for (const Version& version : versions) unused_packs.erase(version.packed.pack);
  }
  garbage.blocks += unused_packs.size();
  garbage.collections_due +=
      root.collection_due && !awaits_a_block && !table->has(SnapshotState::closing);
  garbage.branches += table->branches.size();
}

}  // namespace

Garbage find_garbage(SimulatedCluster& cluster) {
  const Geometry& geometry = cluster.geometry();
  std::vector<CloneOrigin> origins;
  std::map<FileId, bool> files;  // and whether each is linked
  for (FileIndex index; index.value < geometry.files; ++index) {
    Bytes pair(2 * sector_bytes);
    cluster.array().peek(geometry.lease(index), pair);
    const Result<FileRecords> records = decode_file(pair, geometry, index);
    if (!records || !records->lease.in_use || records->inode.kind == FileKind::directory) continue;
    files[{index, records->lease.generation}] = records->is_linked();
    origins.push_back(records->lease.origin);
  }
  Garbage garbage;
  for (const auto& [file, is_linked] : files) {
    if (!is_linked && std::ranges::count(origins, file, &CloneOrigin::file) == 0) continue;
    const auto root = peek<RootPage>(cluster, root_address(geometry, file.index), file);
    if (root && root->has_index()) add_file(cluster, *root, is_linked, origins, garbage);
  }
  return garbage;
}

}  // namespace atsfs::sim
