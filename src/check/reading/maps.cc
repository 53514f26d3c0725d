#include "check/reading/maps.h"

#include <algorithm>

namespace atsfs::check {
namespace {

using Copies = std::array<std::span<const uint8_t>, 2>;

// A page that is being checkpointed can look torn in both copies, but not time after time.
constexpr int max_reads = 3;

template <typename Page>
void choose(MapPage<Page>& result, Copies copies, const Geometry& geometry, FileId file) {
  auto chosen = choose_copy<Page>(copies, geometry, result.address, file);
  if (!chosen) {
    result.page.file = file;
    result.mirror = Mirror::lost;
    return;
  }
  result.page = chosen->page;
  result.version = chosen->version;
  result.spare_copy = chosen->spare_copy;
  result.mirror = Mirror::intact;
  if (std::ranges::equal(copies[0], copies[1])) return;
  auto spare = choose_copy<Page>({copies[chosen->spare_copy], {}}, geometry, result.address, file);
  if (!spare) {
    result.mirror = Mirror::degraded;
  } else if (spare->version == chosen->version && chosen->version != 0) {
    result.mirror = Mirror::disagrees;
  }
}

bool changes_entries(Change change) {
  return change == Change::map || change == Change::revive || change == Change::discard ||
         change == Change::free;
}

void apply_to_entries(const JournalRecord& record, std::span<MapEntry> page, LogicalBlock first) {
  auto entries = page.subspan(record.logical - first);
  if (record.change == Change::discard) {
    for (MapEntry& entry : entries.first(record.count)) {
      if (entry.is_live()) entry = MapEntry::discarded(entry.block());
    }
  } else {
    entries[0] = record.change == Change::free ? MapEntry{} : MapEntry::live(record.block);
  }
}

void apply_to_root(const JournalRecord& record, RootPage& root) {
  if (changes_entries(record.change) && is_direct(record.logical)) {
    apply_to_entries(record, root.entries, {});
  }
  switch (record.change) {
    case Change::revive:
      --root.discarded_blocks;
      [[fallthrough]];
    case Change::map:
      ++root.live_blocks;
      root.mapped_end = std::max(root.mapped_end, record.logical + 1);
      return;
    case Change::discard:
      root.live_blocks -= record.value;
      root.discarded_blocks += record.value;
      return;
    case Change::free:
      --root.discarded_blocks;
      return;
    case Change::add_map_block:
    case Change::free_map_block:
      root.map_blocks[map_block_of(leaf_of(record.logical))] =
          record.change == Change::add_map_block ? record.block : Block{};
      return;
    case Change::resize:
      root.size = record.value;
      return;
    case Change::touch:
      root.written_at = WallTime(Duration(record.value));
      root.unclean = true;
      ++root.write_count;
      return;
  }
}

}  // namespace

Task<Result<MapPage<RootPage>>> read_root(const Reader& reader, FileId file, bool must_exist,
                                          Records records) {
  MapPage<RootPage> root{.address = root_address(reader.geometry(), file.index),
                         .mirror = Mirror::lost};
  std::array<uint8_t, page_bytes> first, second;
  for (int read = 0; read < max_reads && root.mirror == Mirror::lost; ++read) {
    CO_TRY(co_await read_sectors(reader.device(), root.address.copies[0], first));
    CO_TRY(co_await read_sectors(reader.device(), root.address.copies[1], second));
    choose(root, {first, second}, reader.geometry(), file);
    if (root.version == 0 && must_exist &&
        !explain_blank_root({first, second}, reader.geometry(), file)) {
      root.mirror = Mirror::lost;
    }
  }
  for (const auto& [sequence, record] : records) {
    if (record.file_tenure == root.page.applied_tenure && sequence < root.page.applied_sequence) {
      continue;
    }
    apply_to_root(record, root.page);
    root.journal_is_ahead = true;
  }
  co_return root;
}

Task<Result<std::optional<RootPage>>> read_latest_root(const Reader& reader, FileIndex index) {
  const PageAddress address = root_address(reader.geometry(), index);
  std::array<uint8_t, page_bytes> first, second;
  CO_TRY(co_await read_sectors(reader.device(), address.copies[0], first));
  CO_TRY(co_await read_sectors(reader.device(), address.copies[1], second));
  co_return latest_root({first, second}, reader.geometry(), index);
}

Task<Result<std::vector<Leaf>>> read_leaves(const Reader& reader, const RootPage& root,
                                            uint32_t position, Records records) {
  const Block block = root.map_blocks[position];
  const LeafIndex first{position * leaves_per_map_block};
  std::array<std::vector<const JournalRecord*>, leaves_per_map_block> changes;
  for (const auto& [sequence, record] : records) {
    if (!changes_entries(record.change) || is_direct(record.logical)) continue;
    const LeafIndex leaf = leaf_of(record.logical);
    if (map_block_of(leaf) == position) changes[leaf - first].push_back(&record);
  }

  const auto memory = std::make_unique_for_overwrite<uint8_t[]>(block_bytes);
  const std::span<uint8_t> bytes(memory.get(), block_bytes);
  std::vector<Leaf> leaves;
  for (int read = 0; read < max_reads; ++read) {
    CO_TRY(co_await read_sectors(reader.device(), first_sector(block), bytes));
    leaves.clear();
    for (uint32_t offset = 0; offset < leaves_per_map_block; ++offset) {
      const Copies copies{bytes.subspan(offset * page_bytes, page_bytes),
                          bytes.subspan(block_bytes / 2 + offset * page_bytes, page_bytes)};
      if (changes[offset].empty() && is_all_zeros(copies[0]) && is_all_zeros(copies[1])) continue;
      Leaf& leaf = leaves.emplace_back();
      leaf.index = first + offset;
      leaf.address = leaf_address(block, leaf.index);
      choose<LeafPage>(leaf, copies, reader.geometry(), root.file);
      for (const JournalRecord* record : changes[offset]) {
        apply_to_entries(*record, leaf.page.entries, first_logical(leaf.index));
        leaf.journal_is_ahead = true;
      }
    }
    if (std::ranges::count(leaves, Mirror::lost, &Leaf::mirror) == 0) break;
  }
  co_return leaves;
}

void EntryCounts::add(std::span<const MapEntry> entries, LogicalBlock first) {
  for (MapEntry entry : entries) {
    live += entry.is_live();
    discarded += entry.is_discarded();
  }
  auto last = std::find_if(entries.rbegin(), entries.rend(), std::mem_fn(&MapEntry::is_live));
  if (last != entries.rend()) live_end = std::max(live_end, first + (entries.rend() - last));
}

}  // namespace atsfs::check
