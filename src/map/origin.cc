#include "map/origin.h"

#include "base/hooks.h"
#include "lease/file_records.h"
#include "map/content.h"
#include "map/origin_cache.h"

namespace atsfs {
namespace {

Error origin_is_lost() {
  return {Code::damaged, "the snapshot that this file was cloned from is lost; run 'atsfs check'"};
}

uint64_t end_of(LogicalBlock logical, PageRun pages) {
  return offset_of(logical) + pages.end * page_bytes;
}

Task<> keep_expiring(HostSession& session, std::shared_ptr<OriginCache> cache) {
  while (co_await session.sleep(OriginCache::kept_for / 4)) cache->expire(session.runtime().now());
  cache->expire(
      Instant::max());  // fenced handles keep their origins, and the next life has its own
}

OriginCache& cache_of(ImageContext& context) {
  if (!context.origin_cache) {
    context.origin_cache = std::make_shared<OriginCache>();
    context.session.background().spawn(keep_expiring(context.session, context.origin_cache));
  }
  return *context.origin_cache;
}

}  // namespace

std::shared_ptr<Origin> Origin::shared(ImageContext& context, CloneOrigin id) {
  std::weak_ptr<Origin>& known = context.origins[{id.file, id.epoch}];
  std::shared_ptr<Origin> origin = known.lock();
  if (!origin) known = origin = std::make_shared<Origin>(context, id);
  return origin;
}

Origin::Origin(ImageContext& context, CloneOrigin id)
    : context_(context),
      id_(id),
      in_cache_(cache_of(context).add_origin()),
      opening_(context.session.runtime()) {}

Origin::~Origin() {
  context_.origins.erase({id_.file, id_.epoch});
  context_.origin_cache->forget(in_cache_);
}

Task<Status> Origin::read_root_and_index(Lane lane) {
  const Result<FileRecords> records = co_await read_file(context_.session, id_.file);
  if (records ? records->lease.damaged : records.error().code == Code::stale)
    co_return fail(origin_is_lost());
  CO_TRY(records);
  CO_ASSIGN(const auto root, co_await read_root(context_.session, id_.file, true, lane));
  auto map = std::make_unique<JournalledMap>(context_, root, Tenure{});
  CO_TRY(co_await map->load_index(lane));
  const SnapshotTable& table = map->epochs().table();
  const auto row = std::ranges::find(table.snapshots, id_.epoch, &SnapshotRow::epoch);
  if (row == table.snapshots.end() || row->state == SnapshotState::plain)
    co_return fail(origin_is_lost());
  sight_ = Sight::of(table, id_.epoch);
  size_ = guard("origin_ends_at_its_size") ? row->size : max_versioned_bytes;
  end_ = std::min(block_after(size_), root.page.mapped_end);
  map_ = std::move(map);
  co_return ok();
}

Task<Status> Origin::open(Lane lane, int depth) {
  if (is_open()) co_return ok();
  if (depth > max_clone_depth) co_return fail(origin_is_lost());  // damage has made a circle
  {
    const auto only_one = co_await opening_.acquire();
    if (!map_) CO_TRY(co_await read_root_and_index(lane));
  }
  if (map_->origin()) CO_TRY(co_await map_->origin()->open(lane, depth + 1));
  is_open_.store(true, std::memory_order_release);
  co_return ok();
}

Task<Status> Origin::load(LogicalBlock logical, Lane lane) {
  CO_TRY(co_await open(lane));
  co_return logical < end_ ? co_await map_->load(logical, lane) : ok();
}

bool Origin::is_loaded(LogicalBlock logical) const {
  return is_open() && (logical >= end_ || map_->is_loaded(logical));
}

LogicalBlock Origin::within_reach(LogicalBlock logical) const {
  return logical < end_ ? logical : logical_end;
}

LogicalBlock Origin::skip_holes(LogicalBlock first) const {
  return is_open() ? within_reach(map_->skip_holes(first)) : first;
}

LogicalBlock Origin::next_leaf_after(LogicalBlock logical) const {
  return is_open() ? within_reach(map_->next_leaf_after(logical)) : logical + 1;
}

uint32_t Origin::most_blocks() const {
  const uint32_t inherited = map_->origin() ? map_->origin()->most_blocks() : 0;
  return std::min(map_->root().live_blocks + inherited, end_.value);
}

bool Origin::shows_a_block(LogicalBlock logical) {
  ATSFS_ASSERT(is_open());
  return logical < end_ && map_->shows_a_block(sight_, logical);
}

Location Origin::locate(ThreadId thread, LogicalBlock logical, PageRun pages) {
  if (!is_open()) return {Location::Kind::needs_core};
  if (logical >= end_) return {Location::Kind::hole};
  if (end_of(logical, pages) > size_) return {Location::Kind::scattered};
  Location found = map_->locate_for(sight_, thread, logical, pages);
  // A lone clone's guest has a cache of its own. An origin's origin may be shared more widely.
  if (found.is_block() && !found.is_cached() &&
      pages.end - pages.first >= OriginCache::least_pages && weak_from_this().use_count() > 1)
    found.origin = in_cache_;
  return found;
}

std::optional<std::vector<PageSource>> Origin::sources(ThreadId thread, LogicalBlock logical,
                                                       PageRun pages) {
  if (!is_open()) return std::nullopt;
  const uint64_t bytes = logical < end_ ? std::min(size_ - offset_of(logical), block_bytes) : 0;
  const auto stop = std::clamp<uint32_t>(divide_up(bytes, page_bytes), pages.first, pages.end);
  std::optional<std::vector<PageSource>> found(std::in_place);
  if (stop > pages.first) {
    found = map_->sources_for(sight_, thread, logical, {pages.first, stop});
    if (!found) return std::nullopt;
    uint32_t& zeros_from = found->back().zeros_from;
    zeros_from = std::min(zeros_from, uint32_t(bytes));
  }
  if (stop < pages.end) found->push_back({{stop, pages.end}, PageSource::Kind::zeros});
  return found;
}

Task<Status> record_origin(HostSession& session, FileId file, CloneOrigin origin) {
  Claim<LeaseRecord> lease(session, session.geometry().lease(file.index));
  co_return co_await lease.load_and_update([&](LeaseRecord& next) -> Result<Decision> {
    if (!is_generation(next, file)) return fail(file_is_gone());
    return std::exchange(next.origin, origin) == origin ? Decision::leave : Decision::write;
  });
}

}  // namespace atsfs
