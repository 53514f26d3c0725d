#include "upgrade/steps.h"

#include <set>

#include "base/hooks.h"
#include "claim/claim.h"
#include "layout/region.h"
#include "layout/unused.h"
#include "upgrade/maps.h"
#include "upgrade/old_maps.h"
#include "upgrade/sure_reads.h"

namespace atsfs {
namespace {

constexpr uint32_t records_per_read = 2048;
constexpr size_t parallel_records = 32;

Task<Status> clear_zeroed(Claim<RegionRecord> region) {
  co_return co_await region.update([](RegionRecord& next) {
    return std::exchange(next.zeroed, false) ? Decision::write : Decision::leave;
  });
}

Task<Status> distrust_zeros_among(Session& session, RegionIndex first, uint32_t count) {
  const Geometry& geometry = session.geometry();
  CO_ASSIGN(const Bytes table,
            co_await session.read_table(geometry.region(first), count, Lane::metadata));
  std::vector<Claim<RegionRecord>> zeroed;
  for (uint32_t step = 0; step < count; ++step) {
    const Sector address = geometry.region(first + step);
    Claim<RegionRecord> region(session, address);
    if (!region.adopt(sector_at(table, step))) {
      CO_ASSIGN(const bool is_intact, co_await load_surely(session, region, address));
      if (!is_intact) continue;
    }
    if (region->zeroed) zeroed.push_back(std::move(region));
  }
  TaskGroup group(session.runtime());
  for (Claim<RegionRecord>& region : zeroed) {
    co_await group.wait_until_fewer_than(parallel_records);
    group.spawn(clear_zeroed(std::move(region)));
  }
  co_return co_await group.join();
}

// Format 1 called a block zeroed after an UNMAP, which an array may ignore.
Task<Status> distrust_zeros(Session& session) {
  const uint32_t regions = guard("conversion_distrusts_zeros") ? session.geometry().regions : 0;
  for (uint32_t done = 0; done < regions; done += records_per_read) {
    const uint32_t count = std::min(records_per_read, regions - done);
    CO_TRY(co_await distrust_zeros_among(session, {done}, count));
  }
  co_return ok();
}

// By compare-and-write, because a plain write could tear the records beside it.
Task<Status> write_unused_record(Session& session, Sector address, bool was_unreadable) {
  const SectorBytes zeros{};
  SectorBytes unused;
  encode_unused(session.geometry(), address, unused);
  const auto won = co_await session.compare_and_write(address, zeros, unused, Lane::metadata);
  // No repair can run until the conversion has finished, so it must get past a bad sector.
  if (!(was_unreadable && failed_with(won, Code::io))) CO_TRY(won);
  co_return ok();
}

Task<Status> replace_zeros_in(Session& session, Extent table, const std::set<Sector>& written) {
  for (uint64_t done = 0; done < table.sectors; done += records_per_read) {
    const uint64_t count = std::min<uint64_t>(records_per_read, table.sectors - done);
    CO_ASSIGN(const Bytes bytes,
              co_await session.read_table(table.first + done, count, Lane::metadata));
    TaskGroup group(session.runtime());
    for (uint64_t step = 0; step < count; ++step) {
      // Also a sector whose zeros were read with a flaw. The compare spares a damaged record.
      const Sector address = table.first + (done + step);
      if (open_envelope(sector_at(bytes, step)) || written.contains(address)) continue;
      co_await group.wait_until_fewer_than(parallel_records);
      group.spawn(write_unused_record(session, address, is_unreadable(sector_at(bytes, step))));
    }
    CO_TRY(co_await group.join());
  }
  co_return ok();
}

// A lease and an inode come before any data, so zeros there are damage and must stay so.
Task<Status> note_written_records(const Geometry& geometry, const format_one::Roots& roots,
                                  std::set<Sector>& written) {
  if (!roots.converted || roots.converted->record.write_count == 0) co_return ok();
  const FileIndex index = roots.converted->record.file.index;
  written.insert({geometry.lease(index), geometry.inode(index)});
  co_return ok();
}

// Format 1 left zeros where a table had no record yet.
Task<Status> write_unused_records(Session& session) {
  std::set<Sector> written;
  CO_TRY(co_await format_one::for_each_file(session, [&](const format_one::Roots& roots) {
    return note_written_records(session.geometry(), roots, written);
  }));
  for (Extent table : tables_of_files(session.geometry())) {
    CO_TRY(co_await replace_zeros_in(session, table, written));
  }
  co_return ok();
}

// The superblock counts these, so their order is part of the format.
constexpr ConversionStep steps[] = {
    {"marking free blocks to be zeroed again", distrust_zeros},
    {"copying the maps", copy_maps, require_room_for_maps},
    {"giving back the old maps' blocks", exchange_map_blocks},
    {"replacing the old root pages", replace_old_roots},
    {"writing a record into every unused place of the tables", write_unused_records},
};

}  // namespace

std::span<const ConversionStep> conversion_steps() { return steps; }

}  // namespace atsfs
