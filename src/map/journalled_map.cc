#include "map/journalled_map.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr Duration read_ahead_pause = 2ms;

bool takes_or_frees_a_block(Change change) {
  return change == Change::map || change == Change::free || change == Change::add_map_block ||
         change == Change::free_map_block;
}

}  // namespace

JournalledMap::JournalledMap(ImageContext& context, const ChosenPage<RootPage>& root, Tenure tenure)
    : BlockMap(context.session, context.cache, root),
      context_(context),
      tenure_(tenure),
      checkpointing_(context.session.runtime()) {}

Location JournalledMap::locate(ThreadId thread, Intent intent, LogicalBlock logical, uint64_t end) {
  using enum Location::Kind;
  std::unique_lock lock(mutex_, std::defer_lock);
  if (thread != the_core) lock.lock();
  std::optional<MapEntry> found = end <= root().size ? entry(thread, logical) : std::nullopt;
  if (!found) return {needs_core};
  if (tenure_ == Tenure{}) found = unpublished_.over(logical, *found);

  if (found->is_hole()) return {hole};
  if (!found->is_live()) return {discarded, found->block()};
  if (intent == Intent::read) return {block, found->block()};
  // The block and the size follow from these records. Later ones would cost a second round trip.
  if (thread == the_core) return {block, found->block(), last_record_};
  return is_settled(logical) ? Location{block, found->block()} : Location{unsettled};
}

Task<Status> JournalledMap::fetch(LogicalBlock logical) {
  if (is_written_to_ && !std::exchange(read_ahead_begun_, true)) {
    context_.session.background().spawn(read_ahead(shared_from_this()));
  }
  return load(logical);
}

Task<> JournalledMap::read_ahead(std::shared_ptr<JournalledMap> self) {
  auto turn = co_await context_.reading_ahead.acquire();
  for (LogicalBlock page; page < root().size_in_blocks();
       page = skip_absent_pages(page_end(page))) {
    if (is_loaded(page)) continue;
    Status status = co_await context_.session.sleep(read_ahead_pause);
    if (!status || self->retired_ || !context_.cache.has_room_to_spare()) break;
    if (!co_await load(page, Lane::background)) break;
  }
}

bool JournalledMap::has_room() const {
  return context_.journal.has_room() && context_.cache.has_room_for_changes();
}

Task<Status> JournalledMap::prepare_step(LogicalBlock logical) {
  const Duration deadline = context_.deadline(context_.session.patience());
  while (!can_step(logical)) {
    if (has_room()) {
      CO_TRY(co_await fetch(logical));
    } else {
      CO_TRY(co_await context_.journal.wait_for_checkpoint(deadline));
    }
  }
  co_return context_.session.alive();
}

void JournalledMap::commit(JournalRecord record, HeldRegion* region) {
  ATSFS_ASSERT(!retired_ && tenure_ != Tenure{});
  ATSFS_ASSERT(bool(region) == takes_or_frees_a_block(record.change));
  record.file = root().file.index;
  record.file_tenure = tenure_;
  if (region) record.region_tenure = region->tenure();
  last_record_ = context_.journal.append(record);
  note_unsettled(record);
  apply(record);
  if (region) region->apply(record, last_record_);
}

// A release does without its record sooner than wait for room that may never come.
Task<Status> JournalledMap::record_release() {
  Journal& journal = context_.journal;
  const Duration deadline = context_.deadline(context_.session.patience());
  while (journal.may_be_replayed(last_record_)) {
    if (release_record_ <= last_record_ && journal.has_room())
      release_record_ = journal.append(JournalRecord::release_of(root().file.index));
    if (release_record_ > last_record_) {
      const Status written = co_await journal.written(release_record_);
      co_return failed_with(written, Code::no_space) ? ok() : written;
    }
    if (journal.are_checkpoints_failing()) break;
    CO_TRY(co_await journal.wait_for_checkpoint(deadline));
  }
  co_return ok();
}

void JournalledMap::note_unsettled(const JournalRecord& record) {
  std::scoped_lock lock(mutex_);
  while (!unsettled_.empty() && context_.journal.is_written(unsettled_.front().until)) {
    unsettled_.pop_front();
  }
  if (record.change == Change::resize) {
    unsettled_.push_back({last_record_, {uint32_t(root().size / block_bytes)}, logical_end});
  } else if (record.change == Change::map || record.change == Change::revive) {
    unsettled_.push_back({last_record_, record.logical, record.logical + 1});
  }
}

bool JournalledMap::is_settled(LogicalBlock logical) const {
  constexpr size_t most_to_search = 256;
  const Sequence written = context_.journal.written_mark().get();
  size_t searched = 0;
  for (auto next = unsettled_.rbegin(); next != unsettled_.rend() && next->until > written;
       ++next) {
    const bool is_about_it =
        next->first <= logical && logical < next->end && guard("worker_waits_for_mapping");
    if (is_about_it || ++searched == most_to_search) return false;
  }
  return true;
}

Task<Status> JournalledMap::checkpoint(std::vector<std::shared_ptr<JournalledMap>> maps,
                                       Lane lane) {
  std::vector<Semaphore::Permit> permits;
  permits.reserve(maps.size());
  for (const auto& map : maps) permits.push_back(co_await map->checkpointing_.acquire());
  // The maps stay alive for as long as their permits do.
  std::vector<JournalledMap*> changed;
  for (const auto& map : maps) {
    if (map->needs_checkpoint()) changed.push_back(map.get());
  }
  if (changed.empty()) co_return ok();

  ImageContext& context = changed[0]->context_;
  std::vector<PageWrite> pages;
  for (JournalledMap* map : changed) {
    std::function<Sequence()> end = [&] { return context.journal.mark().sequence; };
    co_await map->begin_checkpoint(map->tenure_, std::move(end), pages);
  }
  PagesWritten progress = PagesWritten::neither_copy;
  Status status;
  if (guard("journal_before_map")) status = co_await context.journal.flush(lane);
  for (JournalledMap* map : changed) {
    if (status) status = co_await map->write_new_groups(lane);
  }
  if (status) status = co_await write_pages(context.session, pages, lane, progress);
  for (JournalledMap* map : changed) map->finish_checkpoint(progress);
  co_return status;
}

}  // namespace atsfs
