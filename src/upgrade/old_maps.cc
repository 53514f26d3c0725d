#include "upgrade/old_maps.h"

#include "layout/file.h"
#include "upgrade/sure_reads.h"

namespace atsfs::format_one {
namespace {

constexpr uint32_t files_per_read = 256;

// True if it replaced `best`.
template <typename Page>
bool keep_if_later(std::optional<Stamped<Page>>& best, std::span<const uint8_t> bytes,
                   const Geometry& geometry, Sector address) {
  if (is_all_zeros(bytes)) return false;
  const auto found = decode<Page>(bytes, geometry, address);
  auto age = [](const Stamped<Page>& page) {
    return std::pair(page.record.file.generation, page.stamp.version);
  };
  if (!found || (best && age(*best) >= age(*found))) return false;
  best = *found;
  return true;
}

// Without its lease, a repair may yet bring the file back from its root.
bool is_deleted(std::span<const uint8_t> lease_bytes, const Geometry& geometry, FileId file) {
  const auto lease = decode<LeaseRecord>(lease_bytes, geometry, geometry.lease(file.index));
  return lease && lease->stamp.version != 0 &&
         (!lease->record.in_use || lease->record.generation != file.generation);
}

}  // namespace

bool Root::is_valid(const Geometry& geometry) const {
  return RootPage::is_valid(geometry) && std::ranges::all_of(old_blocks, [&](Block block) {
           return block == Block{} || geometry.is_data_block(block);
         });
}

Task<Status> for_each_file(Session& session, RootsVisitor visit) {
  const Geometry& geometry = session.geometry();
  for (FileIndex first; first.value < geometry.files; first = first + files_per_read) {
    const uint32_t count = std::min(files_per_read, geometry.files - first.value);
    CO_ASSIGN(const Bytes leases, co_await read_surely(session, geometry.lease(first), 2 * count));
    std::array<Bytes, 2> pages;
    for (int copy : {0, 1}) {
      const Sector start = root_address(geometry, first).copies[copy];
      CO_ASSIGN(pages[copy], co_await read_surely(session, start, count * page_sectors));
    }
    for (uint32_t step = 0; step < count; ++step) {
      Roots roots{root_address(geometry, first + step)};
      const Sector address = roots.address.copies[0];
      for (uint8_t copy : {0, 1}) {
        const auto bytes = sector_at(pages[copy], step * page_sectors, page_sectors);
        if (keep_if_later(roots.old, bytes, geometry, address)) roots.old_copy = copy;
        if (keep_if_later(roots.converted, bytes, geometry, address)) roots.converted_copy = copy;
      }
      if (roots.old &&
          (roots.old->record.file.index != first + step ||
           is_deleted(sector_at(leases, 2 * step), geometry, roots.old->record.file))) {
        Root& old = roots.old->record;
        old.entries = {};
        old.old_blocks = {};
        old.live_blocks = old.discarded_blocks = 0;
      }
      if (roots.old || roots.converted) CO_TRY(co_await visit(roots));
    }
  }
  co_return ok();
}

Task<Result<std::map<LeafIndex, LeafPage>>> read_leaves(Session& session, const Root& root,
                                                        uint32_t stretch) {
  const Geometry& geometry = session.geometry();
  std::map<LeafIndex, LeafPage> leaves;
  for (uint32_t position : {2 * stretch, 2 * stretch + 1}) {
    if (position >= root.old_blocks.size() || root.old_blocks[position] == Block{}) continue;
    const Sector start = first_sector(root.old_blocks[position]);
    CO_ASSIGN(const Bytes block, co_await read_surely(session, start, block_sectors));
    for (uint32_t page = 0; page < leaves_per_map_block; ++page) {
      std::optional<Stamped<LeafPage>> leaf;
      for (uint32_t copy : {page, page + leaves_per_map_block}) {
        keep_if_later(leaf, sector_at(block, copy * page_sectors, page_sectors), geometry,
                      start + page * page_sectors);
      }
      if (leaf && leaf->record.file == root.file) {
        leaves[{position * leaves_per_map_block + page}] = leaf->record;
      }
    }
  }
  co_return leaves;
}

}  // namespace atsfs::format_one
