#include "upgrade/maps.h"

#include "base/hooks.h"
#include "claim/claim.h"
#include "image/page_io.h"
#include "layout/file.h"
#include "layout/region.h"
#include "layout/slot.h"
#include "upgrade/old_maps.h"
#include "upgrade/sure_reads.h"

namespace atsfs {
namespace {

using format_one::for_each_file;
using format_one::Roots;

constexpr uint32_t regions_per_read = 2048;

// By data block. Those of a damaged region count as used, so that none of them is taken.
struct Space {
  std::vector<bool> used;
  uint64_t marked = 0;  // in the regions that are intact
};

Task<Result<Space>> read_space(Session& session) {
  const Geometry& geometry = session.geometry();
  Space space;
  for (RegionIndex first; first.value < geometry.regions; first = first + regions_per_read) {
    const uint32_t count = std::min(regions_per_read, geometry.regions - first.value);
    CO_ASSIGN(const Bytes table,
              co_await session.read_table(geometry.region(first), count, Lane::metadata));
    for (uint32_t step = 0; step < count; ++step) {
      const Sector address = geometry.region(first + step);
      Claim<RegionRecord> region(session, address);
      bool found = region.adopt(sector_at(table, step)).has_value();
      if (!found) {
        CO_ASSIGN(found, co_await load_surely(session, region, address));
      }
      for (uint32_t offset = 0; offset < geometry.region_blocks; ++offset) {
        space.used.push_back(!found || region->used.test(offset));
      }
      if (found) space.marked += region->used.count();
    }
  }
  co_return space;
}

// Counts the new map blocks, and makes sure that every block in a map is used, and used once.
struct Survey {
  Session& session;
  std::vector<bool> unclaimed;  // used, and not yet met in a map
  uint64_t needed = 0;

  Status claim(Block block) {
    const uint64_t position = block - session.geometry().first_data_block;
    if (block == Block{}) return ok();
    if (position >= unclaimed.size() || !unclaimed[position]) {
      return fail(Code::damaged,
                  "block {} is in a file, but is marked free or in another too; run the old "
                  "'atsfs check --repair'",
                  block);
    }
    unclaimed[position] = false;
    return ok();
  }

  Task<Status> visit(const Roots& roots) {
    if (!roots.old) co_return ok();
    const format_one::Root& root = roots.old->record;
    for (MapEntry entry : root.entries) CO_TRY(claim(entry.block()));
    for (Block block : root.old_blocks) CO_TRY(claim(block));
    for (uint32_t stretch = 0; stretch < max_stretches; ++stretch) {
      CO_ASSIGN(const auto leaves, co_await read_leaves(session, root, stretch));
      if (!leaves.empty()) needed += 2;
      for (const auto& [index, leaf] : leaves) {
        for (MapEntry entry : leaf.entries) CO_TRY(claim(entry.block()));
      }
    }
    co_return ok();
  }
};

uint64_t count_blocks(std::span<const MapEntry> entries) {
  return entries.size() - std::ranges::count(entries, MapEntry{});
}

struct Copier {
  Session& session;
  std::vector<bool> used;
  uint64_t next = 0;

  Result<Block> take_block() {
    while (next < used.size() && used[next]) ++next;
    if (next == used.size()) return fail(Code::no_space, "the volume has no room for its new maps");
    return session.geometry().first_data_block + next++;
  }

  Task<Status> write_stretch(RootPage& root, uint32_t stretch,
                             const std::map<LeafIndex, LeafPage>& leaves) {
    const LeafIndex first = first_leaf(stretch);
    for (uint32_t copy : {0, 1}) {
      CO_ASSIGN(root.map_blocks[map_block_of(first, copy)], take_block());
    }
    for (const auto& [index, leaf] : leaves) root.add_group_of(index);
    const LeafPage empty{.file = root.file};
    std::vector<PageWrite> pages;
    for (LeafIndex index = first; index < first + leaves_per_stretch; ++index) {
      if (!root.has_leaf(index)) continue;
      const LeafPage& leaf = leaves.contains(index) ? leaves.at(index) : empty;
      pages.push_back(page_write(session, leaf, root.leaf_address(index), LeafPage::first_version));
    }
    PagesWritten progress;
    co_return co_await write_pages(session, pages, Lane::metadata, progress);
  }

  Task<Status> mark_as_damaged(FileId file) {
    const Sector address = session.geometry().lease(file.index);
    Claim<LeaseRecord> lease(session, address);
    CO_ASSIGN(const bool is_intact, co_await load_surely(session, lease, address));
    if (!is_intact) co_return ok();
    co_return co_await lease.update([](LeaseRecord& next) {
      return std::exchange(next.damaged, true) ? Decision::leave : Decision::write;
    });
  }

  Task<Status> visit(const Roots& roots) {
    if (!roots.old) co_return ok();
    const auto& [old, stamp] = *roots.old;
    RootPage root = static_cast<const RootPage&>(old);
    uint64_t blocks = count_blocks(root.entries);
    for (uint32_t stretch = 0; stretch < max_stretches; ++stretch) {
      CO_ASSIGN(const auto leaves, co_await read_leaves(session, old, stretch));
      if (!leaves.empty()) CO_TRY(co_await write_stretch(root, stretch, leaves));
      for (const auto& [index, leaf] : leaves) blocks += count_blocks(leaf.entries);
    }
    // A leaf that was lost or wiped has just become a sound leaf of holes, or none.
    if (blocks < uint64_t(root.live_blocks) + root.discarded_blocks &&
        guard("conversion_keeps_damage")) {
      CO_TRY(co_await mark_as_damaged(root.file));
    }
    const PageWrite page = page_write(session, root, roots.address, stamp.version + 1);
    co_return co_await session.write(roots.address.copies[1 - roots.old_copy], page.bytes,
                                     Lane::metadata);
  }
};

using Marks = std::map<RegionIndex, std::vector<std::pair<Block, bool>>>;

Task<Status> collect_marks(const Geometry& geometry, const Roots& roots, Marks& marks) {
  if (!roots.old) co_return ok();
  if (!roots.converted) {
    co_return fail(Code::io, "the root page at sector {} did not keep what was written to it",
                   roots.address.copies[1 - roots.old_copy]);
  }
  auto mark = [&](std::span<const Block> blocks, bool used) {
    for (Block block : blocks) {
      if (block != Block{}) marks[geometry.region_of(block)].emplace_back(block, used);
    }
  };
  mark(roots.old->record.old_blocks, false);
  mark(roots.converted->record.map_blocks, true);
  co_return ok();
}

// Only the sum over the slots matters, so the first takes up the difference.
Task<Status> correct_used_count(Session& session) {
  const Geometry& geometry = session.geometry();
  CO_ASSIGN(const Space space, co_await read_space(session));
  int64_t rest = space.marked;
  for (SlotIndex index{1}; index.value < geometry.slot_count(); ++index) {
    Claim<SlotRecord> slot(session, geometry.slot(index));
    CO_TRY(co_await slot.load());
    rest -= slot->bulletin.used;
  }
  Claim<SlotRecord> first(session, geometry.slot({0}));
  co_return co_await first.load_and_update([&](SlotRecord& next) {
    if (next.bulletin.used == rest) return Decision::leave;
    next.bulletin.used = next.bulletin.used_at_tail = rest;
    return Decision::write;
  });
}

Task<Status> write_other_copy(Session& session, const Roots& roots) {
  if (!roots.converted) co_return ok();
  const auto& [root, stamp] = *roots.converted;
  const PageWrite page = page_write(session, root, roots.address, stamp.version);
  co_return co_await session.write(roots.address.copies[1 - roots.converted_copy], page.bytes,
                                   Lane::metadata);
}

}  // namespace

Task<Status> require_room_for_maps(Session& session) {
  CO_ASSIGN(const Space space, co_await read_space(session));
  Survey survey{session, space.used};
  CO_TRY(co_await for_each_file(session, [&](const Roots& roots) { return survey.visit(roots); }));
  const uint64_t free = std::ranges::count(space.used, false);
  if (survey.needed <= free) co_return ok();
  co_return fail(Code::no_space,
                 "the new maps need {}, and {} is free; with the old atsfs, delete or trim "
                 "something, or grow the volume",
                 format_size(survey.needed * block_bytes), format_size(free * block_bytes));
}

Task<Status> copy_maps(Session& session) {
  CO_ASSIGN(Space space, co_await read_space(session));
  Copier copier{session, std::move(space.used)};
  co_return co_await for_each_file(session,
                                   [&](const Roots& roots) { return copier.visit(roots); });
}

Task<Status> exchange_map_blocks(Session& session) {
  const Geometry& geometry = session.geometry();
  Marks marks;
  CO_TRY(co_await for_each_file(
      session, [&](const Roots& roots) { return collect_marks(geometry, roots, marks); }));
  for (const auto& [index, its_marks] : marks) {
    Claim<RegionRecord> region(session, geometry.region(index));
    CO_ASSIGN(const bool is_intact, co_await load_surely(session, region, geometry.region(index)));
    if (!is_intact) continue;
    CO_TRY(co_await region.update([&](RegionRecord& next) {
      for (auto [block, used] : its_marks) next.used.set(geometry.offset_in_region(block), used);
      next.zeroed = false;
      return next.used == region->used ? Decision::leave : Decision::write;
    }));
  }
  co_return co_await correct_used_count(session);
}

Task<Status> replace_old_roots(Session& session) {
  co_return co_await for_each_file(
      session, [&](const Roots& roots) { return write_other_copy(session, roots); });
}

}  // namespace atsfs
