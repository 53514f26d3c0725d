#include "map/discards.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

LogicalBlock page_start(LogicalBlock logical) {
  return is_direct(logical) ? LogicalBlock{} : first_logical(leaf_of(logical));
}

Status check_used(const HeldRegion& region, Block block) {
  if (region.is_used(block)) return ok();
  return fail(Code::damaged, "block {} is in a file, but free in its region; run 'atsfs check'",
              block);
}

}  // namespace

Discards::Discards(ImageContext& context, JournalledMap& map, BlockIo& io)
    : context_(context), map_(map), io_(io), revived_(context.session.runtime()) {
  if (map.root().discarded_blocks == 0 || map.tenure() == Tenure{}) return;
  for (LogicalBlock page; page < logical_end; page = map.skip_absent_pages(page_end(page))) {
    pages_[page] = last_discard_;
  }
}

Task<Result<bool>> Discards::discard(LogicalBlock first, uint32_t count) {
  ATSFS_ASSERT(count <= page_end(first) - first);
  CO_TRY(co_await map_.prepare_step(first));
  const uint64_t live = std::ranges::count_if(map_.entries(first).first(count), &MapEntry::is_live);
  if (live == 0) co_return false;
  map_.commit({.change = Change::discard, .logical = first, .count = count, .value = live});
  pages_[page_start(first)] = ++last_discard_;
  co_return true;
}

Task<Status> Discards::revive(Discarded discarded) {
  const auto [logical, block] = discarded;
  if (!reviving_.insert(logical).second) co_return co_await context_.session.wait(revived_);
  reached("discarded_block_revived");
  if (guard("revived_block_is_not_freed")) end_freeable(logical);
  Status status;
  if (guard("revived_block_is_zeroed")) status = co_await io_.zero({&discarded.block, 1});
  if (status) status = co_await map_.prepare_step(logical);
  if (status) map_.commit({.change = Change::revive, .logical = logical, .block = block});
  reviving_.erase(logical);
  revived_.notify_all();
  co_return status;
}

Task<Result<std::vector<Discarded>>> Discards::collect(LogicalBlock& cursor, size_t limit) {
  collected_.clear();
  is_freeable_.clear();
  last_collected_ = 0;
  std::vector<Discarded> found;
  while (found.size() < limit) {
    auto next = pages_.lower_bound(cursor);
    if (next == pages_.end() || map_.root().discarded_blocks == 0) {
      cursor = logical_end;
      break;
    }
    const LogicalBlock page = next->first;
    CO_TRY(co_await map_.load(page));
    bool any = false;
    for (LogicalBlock logical = page; MapEntry entry : map_.entries(page)) {
      any |= entry.is_discarded();
      if (entry.is_discarded() && !reviving_.contains(logical)) {
        found.push_back({logical, entry.block()});
        collected_.push_back(logical);
        is_freeable_.push_back(true);
      }
      ++logical;
    }
    if (any) last_collected_ = std::max(last_collected_, pages_.at(page));
    if (!any) pages_.erase(page);
    cursor = std::min(page_end(page), logical_end);
    co_await context_.session.runtime().yield();  // guests share this thread
  }
  co_return found;
}

bool Discards::end_freeable(LogicalBlock logical) {
  const size_t place = std::ranges::lower_bound(collected_, logical) - collected_.begin();
  if (place == collected_.size() || collected_[place] != logical || !is_freeable_[place])
    return false;
  is_freeable_[place] = false;
  return true;
}

Task<Status> Discards::free(Discarded discarded, HeldRegion& region) {
  const auto [logical, block] = discarded;
  CO_TRY(co_await map_.prepare_step(logical));
  if (!end_freeable(logical)) co_return ok();
  CO_TRY(check_used(region, block));
  map_.commit({.change = Change::free, .logical = logical, .block = block}, &region);
  ++context_.blocks_freed;
  co_return ok();
}

Task<Status> Discards::free_map_block(uint32_t index, HeldRegion& region) {
  CO_TRY(co_await map_.prepare_step());
  ATSFS_ASSERT(map_.root().live_blocks == 0 && map_.root().discarded_blocks == 0);
  const Block block = map_.root().map_blocks[index];
  CO_TRY(check_used(region, block));
  const LogicalBlock logical = first_logical(first_leaf(index / 2));
  map_.commit(
      {.change = Change::free_map_block, .logical = logical, .count = index % 2, .block = block},
      &region);
  co_return ok();
}

}  // namespace atsfs
