#include "map/discards.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

LogicalBlock page_start(LogicalBlock logical) {
  return is_direct(logical) ? LogicalBlock{} : first_logical(leaf_of(logical));
}

}  // namespace

Status check_used(const HeldRegion& region, Block block) {
  if (region.is_used(block)) return ok();
  return fail(Code::damaged, "block {} is in a file, but free in its region; run 'atsfs check'",
              block);
}

Discards::Discards(ImageContext& context, JournalledMap& map, BlockIo& io)
    : context_(context), map_(map), io_(io), revived_(context.session.runtime()) {
  if (map.root().discarded_blocks == 0 || map.tenure() == Tenure{}) return;
  for (LogicalBlock page; page < logical_end; page = map.skip_absent_pages(page_end(page))) {
    spans_[{page, {}}] = last_discard_;
  }
  lacks_wide_spans_ = map.root().planes > 0;
}

Task<Status> Discards::list_wide_spans() {
  CO_TRY(co_await map_.load_headers());
  for (Plane plane{1}; plane.value <= map_.root().planes; ++plane) {
    for (LogicalBlock next = map_.skip_absent_leaves(plane, {}); next < logical_end;
         next = map_.skip_absent_leaves(plane, page_end(next))) {
      spans_.try_emplace({page_start(next), plane}, 1);
    }
  }
  lacks_wide_spans_ = false;
  co_return ok();
}

void Discards::note_discard(LogicalBlock logical, Plane plane) {
  spans_[{page_start(logical), plane}] = ++last_discard_;
}

JournalRecord Discards::record_of(Change change, Discarded discarded) {
  const auto [logical, block, plane] = discarded;
  const Epoch epoch = plane == Plane{} ? Epoch{} : map_.loaded_entry(plane, logical).epoch;
  return record_about(change, logical, {{MapEntry::discarded(block), epoch}, plane});
}

Task<Result<bool>> Discards::discard(LogicalBlock first, uint32_t count) {
  ATSFS_ASSERT(count <= page_end(first) - first);
  CO_TRY(co_await map_.prepare_step(first, Plane{}));
  if (!is_deleted_ && !map_.epochs().is_private({})) co_return false;
  const uint64_t live = std::ranges::count_if(map_.entries(first).first(count), &MapEntry::is_live);
  if (live == 0) co_return false;
  map_.commit({.change = Change::discard, .logical = first, .count = count, .value = live});
  note_discard(first, {});
  co_return true;
}

void Discards::discard(LogicalBlock logical, const Version& version) {
  ATSFS_ASSERT(version.entry.is_live() && map_.loaded_entry(version.plane, logical) == version);
  map_.commit(record_about(Change::discard, logical, version));
  note_discard(logical, version.plane);
}

Task<Status> Discards::discard_wide_planes() {
  is_deleted_ = true;
  CO_TRY(co_await map_.load_headers());
  for (Plane plane{1}; plane.value <= map_.root().planes; ++plane) {
    for (LogicalBlock next = map_.skip_absent_leaves(plane, {});
         next < logical_end && map_.root().live_blocks > 0;
         next = map_.skip_absent_leaves(plane, next + 1)) {
      if (next.value % wide_leaf_entries == 0) co_await context_.session.runtime().yield();
      CO_TRY(co_await map_.prepare_step(next, plane));
      const Version version{map_.loaded_entry(plane, next), plane};
      if (version.entry.is_live()) discard(next, version);
    }
  }
  co_return ok();
}

Task<Status> Discards::revive(Discarded discarded) {
  const Place place{discarded.logical, discarded.plane};
  if (!reviving_.insert(place).second) co_return co_await context_.session.wait(revived_);
  reached("discarded_block_revived");
  if (guard("revived_block_is_not_freed")) end_freeable(place);
  Status status;
  if (guard("revived_block_is_zeroed")) status = co_await io_.zero({&discarded.block, 1});
  if (status) status = co_await map_.prepare_step(discarded.logical, discarded.plane);
  if (status) map_.commit(record_of(Change::revive, discarded));
  reviving_.erase(place);
  revived_.notify_all();
  co_return status;
}

Task<Result<std::vector<Discarded>>> Discards::collect(LogicalBlock& cursor, size_t limit) {
  collected_.clear();
  is_freeable_.clear();
  last_collected_ = 0;
  std::vector<Discarded> found;
  if (lacks_wide_spans_) CO_TRY(co_await list_wide_spans());
  while (found.size() < limit) {
    auto next = spans_.lower_bound({cursor, {}});
    if (next == spans_.end() || map_.root().discarded_blocks == 0) {
      cursor = logical_end;
      break;
    }
    const LogicalBlock first = next->first.first;
    while (next != spans_.end() && next->first.first == first) {
      const Span span = next->first;
      CO_TRY(co_await collect_span(span, found));
      next = spans_.upper_bound(span);
    }
    cursor = std::min(page_end(first), logical_end);
    co_await context_.session.runtime().yield();  // guests share this thread
  }
  co_return found;
}

Task<Status> Discards::collect_span(Span span, std::vector<Discarded>& found) {
  const auto [first, plane] = span;
  CO_TRY(co_await map_.load(plane, first));
  const uint64_t last_seen = spans_.at(span);
  bool any = false;
  if (plane == Plane{}) {
    for (LogicalBlock logical = first; MapEntry entry : map_.entries(first)) {
      any |= collect_entry({logical, plane}, entry, found);
      ++logical;
    }
  } else {
    for (LogicalBlock logical = first; logical < page_end(first);) {
      CO_TRY(co_await map_.load(plane, logical));
      for (const auto end = std::min(wide_leaf_end(logical), page_end(first)); logical < end;
           ++logical) {
        any |= collect_entry({logical, plane}, map_.loaded_entry(plane, logical).entry, found);
      }
    }
  }
  if (any) last_collected_ = std::max(last_collected_, spans_.at(span));
  if (!any && spans_.at(span) == last_seen) spans_.erase(span);
  co_return ok();
}

bool Discards::collect_entry(Place place, MapEntry entry, std::vector<Discarded>& found) {
  if (entry.is_discarded() && !reviving_.contains(place)) {
    found.push_back({place.first, entry.block(), place.second});
    collected_.push_back(place);
    is_freeable_.push_back(true);
  }
  return entry.is_discarded();
}

bool Discards::end_freeable(Place place) {
  auto order = [](Place each) {
    return std::tuple(page_start(each.first), each.second, each.first);
  };
  const size_t index =
      std::ranges::lower_bound(collected_, order(place), {}, order) - collected_.begin();
  if (index == collected_.size() || collected_[index] != place || !is_freeable_[index])
    return false;
  is_freeable_[index] = false;
  return true;
}

Task<Status> Discards::free(Discarded discarded, HeldRegion& region) {
  CO_TRY(co_await map_.prepare_step(discarded.logical, discarded.plane));
  if (!end_freeable({discarded.logical, discarded.plane})) co_return ok();
  CO_TRY(check_used(region, discarded.block));
  map_.commit(record_of(Change::free, discarded), &region);
  ++context_.blocks_freed;
  co_return ok();
}

Task<Result<std::vector<JournalRecord>>> Discards::frees_of_map_blocks() {
  CO_TRY(co_await map_.load_headers());
  std::vector<JournalRecord> records;
  auto add = [&](Plane plane, std::span<const Block> blocks, LogicalBlock (*start_of)(LeafIndex)) {
    for (uint32_t index = 0; index < blocks.size(); ++index) {
      if (blocks[index] == Block{}) continue;
      records.push_back({.change = Change::free_map_block,
                         .plane = plane,
                         .logical = start_of(first_leaf(index / 2)),
                         .count = index % 2,
                         .block = blocks[index]});
    }
  };
  add({}, map_.root().map_blocks, first_logical);
  for (Plane plane{1}; plane.value <= map_.root().planes; ++plane) {
    add(plane, map_.header(plane).map_blocks, first_wide_logical);
  }
  co_return records;
}

std::vector<JournalRecord> Discards::frees_of_index_blocks() const {
  std::vector<JournalRecord> records;
  for (uint32_t copy : {0, 1}) {
    const Block block = map_.root().index_blocks[copy];
    if (block == Block{}) continue;
    records.push_back({.change = Change::free_index_block, .count = copy, .block = block});
  }
  return records;
}

Task<Status> Discards::commit_free(JournalRecord record, HeldRegion& region) {
  if (record.is_wide()) CO_TRY(co_await map_.load_headers());
  CO_TRY(co_await map_.prepare_step());
  ATSFS_ASSERT(map_.root().live_blocks == 0 && map_.root().discarded_blocks == 0);
  CO_TRY(check_used(region, record.block));
  map_.commit(record, &region);
  co_return ok();
}

}  // namespace atsfs
