// Only a lost page said where in a file its blocks belong. So they are kept in the order in which
// they lie on the LUN, for somebody to search.
//
// The new file is whole before the lost page is healed, so a repair that is cut off frees nothing.
#include "check/repair/planners.h"

namespace atsfs::check {
namespace {

std::vector<Block> first_of(const BlockSet& blocks, size_t most) {
  std::vector<Block> found;
  blocks.for_each([&](Block block) {
    if (found.size() < most) found.push_back(block);
  });
  return found;
}

std::optional<FileIndex> find_free_index(const Wreck& wreck, const Fates& fates) {
  for (FileIndex index{1}; index.value < wreck.geometry().files; ++index) {
    const CatalogEntry& entry = wreck.catalog.at(index);
    if (!fates.contains(index) && entry.lease && entry.inode) return index;
  }
  return std::nullopt;
}

// It maps as many as there are map blocks for.
RootPage plan_map(FileId file, std::span<const Block> blocks, std::span<const Block> map_blocks,
                  BlockSet& used, Plan& plan) {
  RootPage root{.file = file, .write_count = 1};
  std::map<LeafIndex, LeafPage> leaves;
  for (LogicalBlock logical; logical.value < blocks.size(); root.mapped_end = ++logical) {
    const MapEntry entry = MapEntry::live(blocks[logical.value]);
    if (is_direct(logical)) {
      root.entries[logical.value] = entry;
    } else {
      const LeafIndex leaf = leaf_of(logical);
      if (map_block_of(leaf, 1) >= map_blocks.size()) break;
      for (const uint32_t index : {map_block_of(leaf, 0), map_block_of(leaf, 1)})
        used.insert(root.map_blocks[index] = map_blocks[index]);
      if (!root.has_leaf(leaf)) {
        root.add_group_of(leaf);
        for (uint32_t step = 0; step < leaves_per_group; ++step) leaves[leaf + step].file = file;
      }
      leaves.at(leaf).entries[logical - first_logical(leaf)] = entry;
    }
    used.insert(entry.block());
  }
  root.live_blocks = root.mapped_end.value;
  root.size = root.live_blocks * block_bytes;
  for (const auto& [index, leaf] : leaves)
    plan.put_new(Stage::outranked, leaf, root.leaf_address(index), LeafPage::first_version + 1);
  return root;
}

}  // namespace

void keep_unclaimed_blocks(const Wreck& wreck, const BlockSet& unclaimed, const BlockSet& free,
                           BlockSet& used, Fates& fates, Plan& plan) {
  if (unclaimed.count() == 0) return;
  const Geometry& geometry = wreck.geometry();
  const std::string size = format_size(unclaimed.count() * block_bytes);
  const std::optional<FileIndex> index = find_free_index(wreck, fates);
  if (!index) return plan.say("free the {} that no map names, since the file table is full", size);

  const CatalogEntry& old = wreck.catalog.at(*index);
  const FileId file{*index, wreck.catalog.id_of(*index).generation + 1};
  const RootPage root = plan_map(file, first_of(unclaimed, logical_end.value),
                                 first_of(free, max_map_blocks), used, plan);
  const Tenure tenure = old.lease->record.tenure + 1;
  const LeaseRecord lease{
      .generation = file.generation, .in_use = true, .tenure = tenure, .damaged = true};
  const InodeRecord inode{.generation = file.generation,
                          .linked = true,
                          .parent = root_directory,
                          .ownership = {0600},
                          .name = "unclaimed-blocks"};
  plan.put(Stage::outranked, lease, geometry.lease(*index), old.lease);
  plan.put_new(Stage::new_leaves, root, root_address(geometry, *index), 1);
  fates[*index] = {.id = file,
                   .path = "the file of unclaimed blocks",
                   .inode = inode,
                   .has_root = true,
                   .has_content = true,
                   .lost_data = true,
                   .tenure = tenure};
  plan.say("keep {} of the {} that no map names, in one file", format_size(root.size), size);
}

}  // namespace atsfs::check
