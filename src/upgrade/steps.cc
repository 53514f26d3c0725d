#include "upgrade/steps.h"

#include "base/hooks.h"
#include "claim/claim.h"
#include "layout/region.h"
#include "layout/unused.h"
#include "upgrade/maps.h"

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
  TaskGroup group(session.runtime());
  for (uint32_t step = 0; step < count; ++step) {
    Claim<RegionRecord> region(session, geometry.region(first + step));
    if (!region.adopt(sector_at(table, step)) || !region->zeroed) continue;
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
Task<Status> write_unused_record(Session& session, Sector address) {
  const SectorBytes zeros{};
  SectorBytes unused;
  encode_unused(session.geometry(), address, unused);
  CO_TRY(co_await session.compare_and_write(address, zeros, unused, Lane::metadata));
  co_return ok();
}

Task<Status> replace_zeros_in(Session& session, Extent table) {
  for (uint64_t done = 0; done < table.sectors; done += records_per_read) {
    const uint64_t count = std::min<uint64_t>(records_per_read, table.sectors - done);
    Bytes bytes(count * sector_bytes);
    CO_TRY(co_await session.read(table.first + done, bytes, Lane::metadata));
    TaskGroup group(session.runtime());
    for (uint64_t step = 0; step < count; ++step) {
      // Also a sector whose zeros were read with a flaw. The compare spares a damaged record.
      if (open_envelope(sector_at(bytes, step))) continue;
      co_await group.wait_until_fewer_than(parallel_records);
      group.spawn(write_unused_record(session, table.first + (done + step)));
    }
    CO_TRY(co_await group.join());
  }
  co_return ok();
}

// Format 1 left zeros where a table had no record yet.
Task<Status> write_unused_records(Session& session) {
  for (Extent table : tables_of_files(session.geometry())) {
    CO_TRY(co_await replace_zeros_in(session, table));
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
