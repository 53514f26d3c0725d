#include "volume/grow.h"

#include "claim/claim.h"
#include "layout/region.h"

namespace atsfs {
namespace {

constexpr size_t parallel_records = 32;
constexpr int max_attempts = 4;

// Format left zeros here. An intact record is an earlier grower's, perhaps already in use. Anything
// else is damage, which no check looks for beyond the end of the volume.
Task<Status> add_region(HostSession& session, RegionIndex index) {
  const Sector address = session.geometry().region(index);
  SectorBytes found{}, bytes;
  encode(RegionRecord{}, session.geometry(), address, {1, session.self()}, bytes);
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    CO_ASSIGN(const bool won,
              co_await session.compare_and_write(address, found, bytes, Lane::background));
    if (won) co_return ok();
    CO_TRY(co_await session.read(address, found, Lane::background));
    if (!failed_with(decode<RegionRecord>(found, session.geometry(), address), Code::damaged))
      co_return ok();
    Claim<Superblock> superblock(session, superblock_address);
    CO_TRY(co_await superblock.load());
    if (superblock->shape.regions > index.value) co_return ok();  // it may have been in use
  }
  co_return fail(Code::io, "sector {} reads differently each time; check the paths", address);
}

Task<Status> raise_regions(HostSession& session, Sector address, uint32_t regions) {
  // What this rests on may be another grower's work, which was seen and is not yet durable.
  CO_TRY(co_await session.barrier(Lane::metadata));
  Claim<Superblock> superblock(session, address);
  co_return co_await superblock.load_and_update([&](Superblock& next) {
    if (next.shape.regions >= regions) return Decision::leave;
    next.shape.regions = regions;
    return Decision::write;
  });
}

}  // namespace

Task<Result<uint64_t>> grow_volume(HostSession& session) {
  CO_TRY(co_await session.reread_superblock());
  CO_TRY(session.watch(co_await session.device().refresh_info()));
  const Geometry geometry = session.geometry();
  const uint64_t lun_blocks = session.device().info().sectors / block_sectors;
  const uint64_t would_fit =
      (lun_blocks - std::min<uint64_t>(lun_blocks, geometry.first_data_block.value)) /
      geometry.region_blocks;
  if (would_fit > geometry.regions && geometry.regions == geometry.max_regions) {
    co_return fail(Code::too_large, "the volume has reached the {} that it was formatted to allow",
                   format_size(geometry.data_blocks() * block_bytes));
  }
  const auto regions =
      uint32_t(std::clamp<uint64_t>(would_fit, geometry.regions, geometry.max_regions));

  TaskGroup group(session.runtime());
  for (RegionIndex index{geometry.regions}; index.value < regions && !session.is_fenced();
       ++index) {
    co_await group.wait_until_fewer_than(parallel_records);
    group.spawn(add_region(session, index));
  }
  CO_TRY(co_await group.join());
  // The copy first: a repair from a copy that knew too few regions would cut data off.
  CO_TRY(co_await raise_regions(session, superblock_copy_address, regions));
  CO_TRY(co_await raise_regions(session, superblock_address, regions));
  CO_TRY(co_await session.reread_superblock());
  co_return uint64_t(regions - geometry.regions) * geometry.region_blocks* block_bytes;
}

}  // namespace atsfs
