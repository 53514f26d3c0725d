#include "check/miscount.h"

#include "base/task_group.h"
#include "check/census.h"

namespace atsfs::check {

Task<Result<std::optional<int64_t>>> find_miscount(const Reader& reader) {
  const BlockSet nothing;
  Journals journals(reader);
  Census census(reader, journals, nothing);
  CO_TRY(co_await journals.begin());
  TaskGroup follower(reader.runtime());
  follower.spawn(journals.follow());
  const Status read = co_await census.read_regions();
  journals.stop();
  CO_TRY(co_await follower.join());
  CO_TRY(read);

  const std::optional<uint64_t> reported = journals.used_at_start();
  if (!reported || journals.has_gaps() || !census.damaged_regions.empty()) co_return std::nullopt;
  uint64_t marked = census.used.count();
  for (const auto& [block, was_used] : journals.later_blocks())
    marked += int(was_used) - int(census.used.contains(block));
  co_return int64_t(marked - *reported);
}

Task<Result<int64_t>> count_marked_blocks(const Reader& reader, RecordsByRegion unreplayed) {
  const Geometry& geometry = reader.geometry();
  Result<int64_t> marked = 0;
  const Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    auto found = decode<RegionRecord>(bytes, geometry, address);
    if (!found) marked = fail(found.error());
    if (!marked) return;
    RegionRecord& region = found->record;
    if (const auto its =
            unreplayed.extract(RegionIndex{uint32_t(address - geometry.region_table)})) {
      for (const JournalRecord& record : its.mapped()) {
        if (region.owner && record.region_tenure == region.tenure)
          region.used.set(geometry.offset_in_region(record.block), record.used_change() > 0);
      }
    }
    *marked += region.used.count();
  };
  CO_TRY(co_await reader.scan(all_regions(geometry), visit));
  co_return marked;
}

}  // namespace atsfs::check
