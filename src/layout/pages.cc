#include "layout/pages.h"

#include <algorithm>

#include "base/hooks.h"
#include "layout/leaf_use.h"
#include "layout/planes.h"
#include "layout/snapshot_table.h"

namespace atsfs {
namespace {

bool entries_are_valid(std::span<const MapEntry> entries, const Geometry& geometry) {
  return std::ranges::all_of(entries, [&](MapEntry entry) { return entry.is_valid(geometry); });
}

template <typename Page>
Result<Stamped<Page>> decode_copy(std::span<const uint8_t> bytes, const Geometry& geometry,
                                  Sector address, FileId file) {
  if (bytes.empty()) {
    return fail(Code::io, "the array cannot read the {} at sector {}", Page::title, address);
  }
  ASSIGN(auto stamped, decode<Page>(bytes, geometry, address));
  if (stamped.stamp.version != 0 && stamped.record.file == file) return stamped;
  // A root's place is handed down from file to file. No other page's is.
  if (!std::is_same_v<Page, RootPage>) {
    return fail(damaged_record(Page::title, address, "belongs to another file"));
  }
  return Stamped<Page>{.record = {.file = file}};
}

}  // namespace

bool RootPage::is_valid(const Geometry& geometry) const {
  const bool is_index_valid = planes <= max_planes &&
                              use_pages <= (planes > 0 ? max_use_pages : 0) &&
                              (has_index() || (planes == 0 && !has_table)) &&
                              std::ranges::all_of(index_blocks, [&](Block block) {
                                return block == Block{} || geometry.is_data_block(block);
                              });
  return size <= max_file_bytes && mapped_end <= logical_end &&
         entries_are_valid(entries, geometry) && Stretches::is_valid(geometry) && is_index_valid &&
         newest_epoch <= last_epoch && origin.file.index.value < geometry.files;
}

bool LeafPage::is_valid(const Geometry& geometry) const {
  return entries_are_valid(entries, geometry);
}

PageAddress root_address(const Geometry& geometry, FileIndex file) {
  Sector first = geometry.root_table + file.value * page_sectors;
  return {{first, first + geometry.files * page_sectors}};
}

std::optional<RootPage> latest_root(const std::array<std::span<const uint8_t>, 2>& copies,
                                    const Geometry& geometry, FileIndex index) {
  auto age = [](const RootPage& root) {
    return std::pair(root.file.generation, root.applied_tenure);
  };
  std::optional<RootPage> latest;
  for (auto bytes : copies) {
    if (is_all_zeros(bytes)) continue;
    auto found = decode<RootPage>(bytes, geometry, root_address(geometry, index).copies[0]);
    if (found && (!latest || age(found->record) > age(*latest))) latest = found->record;
  }
  return latest;
}

Status explain_blank_root(const std::array<std::span<const uint8_t>, 2>& copies,
                          const Geometry& geometry, FileId file) {
  const std::optional<RootPage> latest = latest_root(copies, geometry, file.index);
  if (latest && latest->file.generation > file.generation) return ok();
  return fail(damaged_record(RootPage::title, root_address(geometry, file.index).copies[0],
                             "is lost in both copies"));
}

template <typename Page>
Result<ChosenPage<Page>> choose_copy(const std::array<std::span<const uint8_t>, 2>& copies,
                                     const Geometry& geometry, PageAddress address, FileId file) {
  auto first = decode_copy<Page>(copies[0], geometry, address.copies[0], file);
  if (first && std::ranges::equal(copies[0], copies[1])) {
    return ChosenPage<Page>{first->record, first->stamp.version, 0};
  }
  auto second = decode_copy<Page>(copies[1], geometry, address.copies[0], file);
  // The other copy must not stand in for one that a newer atsfs wrote, and then replace it.
  if (failed_with(first, Code::unsupported)) return fail(first.error());
  if (failed_with(second, Code::unsupported)) return fail(second.error());
  // Damage is final, but a copy that the array could not read may yet be good.
  if (!first && !second) return fail((failed_with(second, Code::io) ? second : first).error());
  reached("page_copies_differ");
  if (first && (!second || first->stamp.version > second->stamp.version)) {
    uint8_t spare_copy = guard("spare_page_copy_first") ? 1 : 0;
    return ChosenPage<Page>{first->record, first->stamp.version, spare_copy};
  }
  return ChosenPage<Page>{second->record, second->stamp.version, 0};
}

using BothCopies = const std::array<std::span<const uint8_t>, 2>&;
template Result<ChosenPage<RootPage>> choose_copy(BothCopies, const Geometry&, PageAddress, FileId);
template Result<ChosenPage<LeafPage>> choose_copy(BothCopies, const Geometry&, PageAddress, FileId);
template Result<ChosenPage<PlaneHeader>> choose_copy(BothCopies, const Geometry&, PageAddress,
                                                     FileId);
template Result<ChosenPage<LeafUse>> choose_copy(BothCopies, const Geometry&, PageAddress, FileId);
template Result<ChosenPage<WideLeaf>> choose_copy(BothCopies, const Geometry&, PageAddress, FileId);
template Result<ChosenPage<SnapshotTable>> choose_copy(BothCopies, const Geometry&, PageAddress,
                                                       FileId);

}  // namespace atsfs
