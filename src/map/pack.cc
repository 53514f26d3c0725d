#include "map/pack.h"

#include "base/hooks.h"
#include "map/fill.h"

namespace atsfs {
namespace {

constexpr size_t runs_at_once = 4;

// In a step. Nobody reads the block before a mask says so, and so it may be dirty.
std::optional<Version> open_with_no_pages(ImageContext& context, JournalledMap& map,
                                          LogicalBlock logical, Plane plane, Epoch epoch) {
  JournalRecord record{
      .change = Change::open, .plane = plane, .logical = logical, .value = epoch.value};
  if (const auto dirty = context.pool.take_a_dirty_block()) {
    record.block = dirty->block;
    map.commit(record, dirty->region);
  } else if (!map.commit_with_a_ready_block(record)) {
    return std::nullopt;
  }
  return Version{map.loaded_entry(plane, logical), plane};
}

}  // namespace

Pack::Pack(ImageContext& context, JournalledMap& map, std::span<const PlacedVersion> members)
    : context_(context), map_(map), members_(members), firsts_{0}, is_read_(members.size()) {
  for (const PlacedVersion& member : members)
    firsts_.push_back(firsts_.back() + member.version.mask.count());
  ATSFS_ASSERT(firsts_.back() <= pages_per_block);
  bytes_.resize(firsts_.back() * page_bytes);
}

Task<Status> Pack::read(size_t member) {
  const Version& version = members_[member].version;
  TaskGroup reads(context_.session.runtime());
  uint32_t next = firsts_[member];
  for (const PageRun run : version.mask.runs()) {
    co_await reads.wait_until_fewer_than(runs_at_once);
    const uint32_t pages = run.end - run.first;
    const auto into = std::span(bytes_).subspan(next * page_bytes, pages * page_bytes);
    reads.spawn(read_twice(context_.session, sector_of_page(version, run.first), into));
    next += pages;
  }
  CO_TRY(co_await reads.join());
  is_read_[member] = true;
  co_return ok();
}

// Its entry goes to the MiB with the fewest, in a member's leaf, so that it seldom needs a plane.
Task<Result<std::optional<Block>>> Pack::open_block() {
  LogicalBlock logical = members_.back().logical;
  CO_TRY(co_await map_.prepare_step(logical));
  const LogicalBlock end = std::min(wide_leaf_end(logical), map_.root().mapped_end);
  size_t fewest = SIZE_MAX;
  for (LogicalBlock next = first_wide_logical(wide_leaf_of(logical)); next < end; ++next) {
    size_t entries = 0;
    map_.visit_wide_entries(the_core, next, [&](const WideEntry&, Plane) { ++entries; });
    if (entries > fewest) continue;
    fewest = entries;
    logical = next;
  }
  CO_TRY(co_await map_.prepare_step(logical));
  CO_ASSIGN(const std::optional<Plane> plane, map_.make_room_for_a_version(logical));
  const auto owner = plane ? open_with_no_pages(context_, map_, logical, *plane, {}) : std::nullopt;
  co_return owner ? std::optional(owner->entry.block()) : std::nullopt;
}

// Its runs are added in order, so each page has its final place from the start.
Task<Result<std::optional<Version>>> Pack::open_twin(const PlacedVersion& member, PackPlace place) {
  const auto& [logical, source] = member;
  CO_TRY(co_await map_.prepare_step(logical));
  const Versions versions = map_.loaded_versions(logical);
  if (std::ranges::count(versions, source) == 0 ||
      std::ranges::count(versions, source.epoch, &Version::epoch) > 1)
    co_return std::nullopt;
  CO_ASSIGN(const std::optional<Plane> plane, map_.make_room_for_a_version(logical));
  if (!plane) co_return std::nullopt;
  const Version twin{{.epoch = source.epoch, .mask = source.mask, .packed = place}, *plane};
  const std::vector<PageRun> runs = source.mask.runs();
  map_.commit({.change = Change::open_packed,
               .plane = *plane,
               .logical = logical,
               .count = JournalRecord::count_of(runs[0]),
               .block = place.pack,
               .value = uint64_t(place.first) << 32 | source.epoch.value});
  for (const PageRun run : std::span(runs).subspan(1)) {
    CO_TRY(co_await map_.prepare_step(logical, plane));
    map_.own(logical, twin, run);
  }
  co_return twin;
}

Task<Result<std::vector<Twins>>> Pack::store(std::function<bool()> goes_on) {
  std::vector<Twins> twins;
  if (std::ranges::count(is_read_, true) == 0) co_return twins;
  CO_ASSIGN(const std::optional<Block> block, co_await open_block());
  if (!block) co_return twins;
  for (size_t done = 0; done < bytes_.size(); done += pages_per_piece * page_bytes) {
    if (!goes_on()) co_return twins;
    const auto piece = std::span<const uint8_t>(bytes_).subspan(
        done, std::min<size_t>(bytes_.size() - done, pages_per_piece * page_bytes));
    const Status written =
        co_await context_.session.write(sector_of(*block, done), piece, Lane::background);
    // Or a power cut could yet ruin those pages, under the block's next owner.
    if (!written) CO_TRY(co_await context_.session.barrier(Lane::background));
    if (guard("twins_follow_their_data")) CO_TRY(written);
  }
  for (size_t index = 0; index < members_.size() && goes_on(); ++index) {
    if (!is_read_[index] && guard("unread_version_is_not_packed")) continue;
    const PlacedVersion& member = members_[index];
    CO_ASSIGN(const auto twin, co_await open_twin(member, {*block, firsts_[index]}));
    if (twin) twins.push_back({member.logical, member.version, *twin});
  }
  co_return twins;
}

Result<std::optional<Fill>> begin_to_unpack(ImageContext& context, JournalledMap& map,
                                            LogicalBlock logical, const Version& packed) {
  ATSFS_ASSERT(std::ranges::count(map.loaded_versions(logical), packed.epoch, &Version::epoch) ==
               1);
  ASSIGN(const std::optional<Plane> plane, map.make_room_for_a_version(logical));
  if (!plane) return std::nullopt;
  const auto target = open_with_no_pages(context, map, logical, *plane, packed.epoch);
  if (!target) return std::nullopt;
  reached("version_unpacked");
  return Fill{packed, *target, packed.mask};
}

}  // namespace atsfs
