#include "check/census.h"

#include <algorithm>

namespace atsfs::check {
namespace {

constexpr size_t max_claimants = 100'000;
constexpr ptrdiff_t max_bad_pages_of_a_kind = 8;

template <typename Page>
void note_page(const MapPage<Page>& page, LogicalBlock first, std::array<Block, 2> map_blocks,
               FileCensus& file) {
  file.journal_is_ahead |= page.journal_is_ahead;
  if (page.mirror != Mirror::intact &&
      std::ranges::count(file.bad_pages, page.mirror, &FileCensus::BadPage::mirror) <
          max_bad_pages_of_a_kind) {
    file.bad_pages.push_back(
        {page.address.copies[page.spare_copy], page.mirror, page.version, first, map_blocks});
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
  result.map_blocks = root.page.map_block_count();
  result.recorded = {root.page.live_blocks, root.page.discarded_blocks, root.page.mapped_end};
  count(file.index, root.page.entries, {}, result);

  for (uint32_t stretch = 0; stretch < max_stretches; ++stretch) {
    const std::array blocks{root.page.map_blocks[map_block_of(first_leaf(stretch), 0)],
                            root.page.map_blocks[map_block_of(first_leaf(stretch), 1)]};
    for (Block block : blocks) {
      if (block != Block{}) count(block, {file.index}, result);
    }
    if (!mapped.covers(blocks[0]) || !mapped.covers(blocks[1])) continue;
    CO_ASSIGN(const auto leaves, co_await read_leaves(reader_, root, stretch, records));
    for (const Leaf& leaf : leaves) {
      note_page(leaf, first_logical(leaf.index), blocks, result);
      count(file.index, leaf.page.entries, first_logical(leaf.index), result);
    }
  }
  co_return ok();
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
