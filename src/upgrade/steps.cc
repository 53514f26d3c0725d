#include "upgrade/steps.h"

#include "base/hooks.h"
#include "claim/claim.h"
#include "layout/region.h"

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

// The superblock counts these, so their order is part of the format.
constexpr ConversionStep steps[] = {
    {"marking free blocks to be zeroed again", distrust_zeros},
};

}  // namespace

std::span<const ConversionStep> conversion_steps() { return steps; }

}  // namespace atsfs
