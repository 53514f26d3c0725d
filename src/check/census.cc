#include "check/census.h"

#include <algorithm>

namespace atsfs::check {
namespace {

constexpr size_t max_claimants = 100'000;
constexpr ptrdiff_t max_bad_pages_of_a_kind = 8;

template <typename Page>
void note_page(const MapPage<Page>& page, std::optional<LogicalBlock> first,
               std::array<Block, 2> map_blocks, FileCensus& file) {
  file.journal_is_ahead |= page.journal_is_ahead;
  if (page.mirror != Mirror::intact &&
      std::ranges::count(file.bad_pages, page.mirror, &FileCensus::BadPage::mirror) <
          max_bad_pages_of_a_kind) {
    file.bad_pages.push_back({page.address.copies[page.spare_copy], page.mirror, page.version,
                              Page::title, first, map_blocks});
  }
}

Task<Status> then(Task<Status> task, std::function<void()> action) {
  CO_TRY(co_await task);
  action();
  co_return ok();
}

}  // namespace

bool FileCensus::has(Mirror mirror) const {
  return std::ranges::count(bad_pages, mirror, &BadPage::mirror) > 0;
}

Task<Status> Census::read_regions() {
  const Geometry& geometry = reader_.geometry();
  regions.resize(geometry.regions);
  Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    const RegionIndex index{uint32_t(address - geometry.region_table)};
    auto found = decode<RegionRecord>(bytes, geometry, address);
    if (!found) {
      damaged_regions.emplace(index, found.error());
      return;
    }
    RegionRecord& region = found->record;
    for (const auto& [sequence, record] : journals_.of_region(index, region)) {
      region.used.set(geometry.offset_in_region(record.block), record.used_change() > 0);
    }
    regions[index.value] = {region.owner, found->stamp.version};
    used.insert(geometry.first_block(index), region.used);
  };
  co_return co_await reader_.scan(all_regions(geometry), visit);
}

Task<Status> Census::read_maps(const Catalog& catalog, const Progress& progress) {
  std::vector<FileIndex> indexes;
  for (const auto& [index, file] : catalog.files()) {
    if (file.may_exist()) indexes.push_back(index);
  }
  uint64_t done = 0;
  IndexedWork work = [&](uint64_t position) {
    const FileIndex index = indexes[position];
    Records records = journals_.of_file(index, catalog.at(index).lease);
    const bool has_root = catalog.at(index).has_root();
    return then(read_map(catalog.id_of(index), has_root, records, files[index]), [&] {
      if (progress) progress("maps", ++done, indexes.size());
    });
  };
  co_return co_await for_each_index(reader_.runtime(), indexes.size(), work);
}

Task<Status> Census::read_map(FileId file, bool has_root, Records records, FileCensus& result) {
  CO_ASSIGN(const auto root, co_await read_root(reader_, file, has_root, records));
  note_page(root, {}, {}, result);
  result.root_version = root.version;
  result.origin = root.page.origin;
  result.is_flattening = root.page.is_flattening;
  result.recorded = {root.page.live_blocks, root.page.discarded_blocks, root.page.mapped_end,
                     root.page.newest_epoch};
  count(file.index, root.page.entries, {}, result);

  for (uint32_t stretch = 0; stretch < max_stretches; ++stretch) {
    const std::array blocks = root.page.blocks_of(stretch);
    if (!count_pair(file.index, blocks, result)) continue;
    CO_ASSIGN(const auto leaves, co_await read_leaves(reader_, root, stretch, records));
    for (const Leaf& leaf : leaves) {
      note_page(leaf, first_logical(leaf.index), blocks, result);
      count(file.index, leaf.page.entries, first_logical(leaf.index), result);
    }
  }
  co_return co_await read_planes(root, records, result);
}

Task<Status> Census::read_planes(const Root& root, Records records, FileCensus& result) {
  const std::array index_blocks = root.page.index_blocks;
  if (!count_pair(root.page.file.index, index_blocks, result)) co_return ok();
  if (root.page.has_table) {
    CO_ASSIGN(const auto table, co_await read_snapshot_table(reader_, root));
    note_page(table, {}, index_blocks, result);
    for (const SnapshotRow& row : table.page.snapshots) {
      if (row.state != SnapshotState::plain) result.origin_epochs.insert(row.epoch);
    }
  }
  CO_ASSIGN(const auto headers, co_await read_headers(reader_, root, records));
  for (const Header& header : headers) note_page(header, {}, index_blocks, result);
  CO_ASSIGN(const Uses uses, co_await read_uses(reader_, root));
  for (const MapPage<LeafUse>& page : uses.pages) {
    result.use_version += page.version;
    if (page.mirror == Mirror::lost) {
      result.lost_use_page = page.address.copies[0];
    } else {
      note_page(page, {}, index_blocks, result);
    }
  }
  for (uint32_t stretch = 0; stretch < max_wide_stretches; ++stretch) {
    CO_TRY(co_await read_wide_stretch(headers, uses, stretch, records, result));
  }
  co_return ok();
}

Task<Status> Census::read_wide_stretch(std::span<const Header> headers, const Uses& uses,
                                       uint32_t stretch, Records records, FileCensus& result) {
  std::set<std::pair<LogicalBlock, uint64_t>> versions;  // by rank
  for (const Header& header : headers) {
    const FileIndex file = header.page.file.index;
    const std::array blocks = header.page.blocks_of(stretch);
    if (!count_pair(file, blocks, result)) continue;
    CO_ASSIGN(const auto leaves, co_await read_leaves(reader_, header, stretch, records));
    for (const auto& leaf : leaves) {
      const LogicalBlock first = first_wide_logical(leaf.index);
      note_page(leaf, first, blocks, result);
      if (uses.is_wrong_about(leaf)) result.wrongly_unused_at = first;
      for (uint32_t offset = 0; offset < wide_leaf_entries; ++offset) {
        const WideEntry& wide = leaf.page.entries[offset];
        if (wide.is_empty()) continue;
        result.counted.add(wide, first + offset);
        if (wide.epoch != Epoch{} && !versions.emplace(first + offset, wide.rank()).second)
          result.epoch_twice_at = first + offset;
        if (wide.owns_a_pack()) result.packs.insert(wide.entry.block());
        if (wide.is_packed()) result.packs_in_use.emplace(wide.packed.pack, first + offset);
        if (!wide.entry.is_hole()) count(wide.entry.block(), {file, first + offset}, result);
      }
    }
  }
  co_return ok();
}

bool Census::count_pair(FileIndex file, std::array<Block, 2> blocks, FileCensus& result) {
  for (Block block : blocks) {
    if (block == Block{}) continue;
    ++result.map_blocks;
    count(block, {file}, result);
  }
  return mapped.covers(blocks[0]) && mapped.covers(blocks[1]);
}

void Census::count(FileIndex file, std::span<const MapEntry> entries, LogicalBlock first,
                   FileCensus& result) {
  result.counted.add(entries, first);
  for (uint32_t offset = 0; offset < entries.size(); ++offset) {
    if (!entries[offset].is_hole()) count(entries[offset].block(), {file, first + offset}, result);
  }
}

void Census::count(Block block, Claimant claimant, FileCensus& result) {
  if (!mapped.covers(block)) result.block_past_the_end = block;
  if (mapped.insert(block)) mapped_twice.insert(block);
  if (!watched_.contains(block)) return;
  claimants.emplace(block, claimant);
  if (claimants.size() > max_claimants) claimants.erase(std::prev(claimants.end()));
}

}  // namespace atsfs::check
