#include "map/versioned_io.h"

#include "base/footprint.h"
#include "base/hooks.h"
#include "map/content.h"
#include "map/origin.h"
#include "map/scattered_read.h"

namespace atsfs {
namespace {

Task<> load_for_later(std::shared_ptr<Origin> origin, LogicalBlock logical) {
  (void)co_await origin->load(logical, Lane::background);
}

}  // namespace

Error pool_is_dry() { return {Code::interrupted, "no free block is at hand; try again"}; }

VersionedIo::VersionedIo(ImageContext& context, JournalledMap& map, BlockIo& io, Discards& discards)
    : context_(context),
      map_(map),
      epochs_(map.epochs()),
      io_(io),
      discards_(discards),
      reservation_ended_(context.session.runtime()) {}

Task<Status> VersionedIo::read(Epoch viewer, uint64_t offset, Buffers into) {
  const LogicalBlock logical = block_at(offset);
  if (!map_.is_loaded(logical)) CO_TRY(co_await map_.fetch(logical));
  const PageRun pages = PageRun::around(offset, total_bytes(into));
  const Sight sight =
      viewer == last_epoch ? epochs_.images_sight() : Sight::of(epochs_.table(), viewer);
  auto sources = map_.loaded_sources(sight, logical, pages);
  auto read = [this](Block block, uint64_t at, Buffers part) { return io_.read(block, at, part); };
  co_return co_await read_scattered(context_.session.runtime(), std::move(sources), offset, into,
                                    read);
}

Task<Result<LogicalBlock>> VersionedIo::seek(Epoch viewer, LogicalBlock first, LogicalBlock end,
                                             bool for_data) {
  CO_TRY(co_await map_.load_index());
  const Sight sight = Sight::of(epochs_.table(), viewer);
  for (LogicalBlock logical = first;; ++logical) {
    if (for_data) logical = map_.skip_holes(logical);
    if (logical >= end) co_return std::max(first, end);
    if (logical.value % leaf_entries == 0) co_await context_.session.runtime().yield();
    if (!map_.is_loaded(logical)) CO_TRY(co_await map_.load(logical));
    if (map_.shows_a_block(sight, logical) == for_data) co_return logical;
  }
}

bool VersionedIo::may_have_data(LogicalBlock logical) {
  return map_.shows_a_block(epochs_.images_sight(), logical);
}

bool VersionedIo::has_data(LogicalBlock logical, PageRun pages) {
  const auto sources = map_.loaded_sources(epochs_.images_sight(), logical, pages);
  return std::ranges::count(sources, PageSource::Kind::block, &PageSource::kind) > 0;
}

std::optional<Version> VersionedIo::private_version(LogicalBlock logical) {
  const Versions versions = map_.loaded_versions(logical);
  const Version* newest = newest_seen(versions, epochs_.images_sight());
  if (!newest || (newest->is_packed() && guard("packed_version_is_never_private")))
    return std::nullopt;
  return epochs_.is_private(newest->epoch) ? std::optional(*newest) : std::nullopt;
}

Result<bool> VersionedIo::add_private_block(LogicalBlock logical) {
  if (const std::optional<Version> zeros = private_version(logical)) {
    ATSFS_ASSERT(zeros->entry.is_hole());
    return map_.commit_with_a_ready_block(record_about(Change::map, logical, *zeros)).has_value();
  }
  ASSIGN(const std::optional<Plane> plane, map_.make_room_for_a_version(logical));
  if (!plane) return false;
  // Over a hole the zeroed block can have every page at once, and a write takes one round trip. An
  // older block with no pages is no hole: a write from before the cut may be about to give it some.
  // A mask is right over anything, so only later writes need the origin's page.
  if (!map_.is_loaded(logical))
    context_.session.background().spawn(load_for_later(map_.origin(), logical));
  const bool is_a_hole = map_.is_loaded(logical) &&
                         (guard("pending_write_is_no_hole") ? !may_have_data(logical)
                                                            : !has_data(logical, PageRun::whole()));
  const PageRun pages = is_a_hole ? PageRun::whole() : PageRun{};
  if (pages.is_empty() || !guard("only_a_mask_hides_a_dirty_block")) {
    if (const auto dirty = context_.pool.take_a_dirty_block()) {
      reached("version_took_a_dirty_block");
      map_.open(logical, {*plane, epochs_.current(), pages, dirty->block}, dirty->region);
      return true;
    }
  }
  HeldRegion* region = context_.pool.source();
  if (!region) return false;
  map_.open(logical, {*plane, epochs_.current(), pages, region->first_ready()}, region);
  context_.pool.note_taken();
  return true;
}

bool VersionedIo::is_reserved(LogicalBlock logical, PageRun pages) const {
  return std::ranges::any_of(reserved_, [&](const auto& each) {
    return each.second.logical == logical && each.second.pages.overlaps(pages);
  });
}

Reservation VersionedIo::reserve(LogicalBlock logical, PageRun pages,
                                 std::optional<Version> target) {
  if (!target) target = private_version(logical);
  ATSFS_ASSERT(target && target->entry.is_live() && !is_reserved(logical, pages));
  reserved_[++last_reservation_] = {logical, pages, *target};
  return last_reservation_;
}

void VersionedIo::end_reservation(Reservation reservation) {
  reserved_.erase(reservation);
  reservation_ended_.notify_all();
}

Buffers VersionedIo::promise(Reservation reservation, uint64_t offset, Buffers from) {
  Reserved& reserved = reserved_.at(reservation);
  const uint64_t length = total_bytes(from);
  if (length > max_promised_pages * page_bytes || !context_.journal.has_room()) return {};
  // Pages that the version has already are left out, since any overwrite may be changing them.
  const PageMask had = guard("only_new_pages_are_promised") ? reserved.target.mask : PageMask{};
  const std::vector<PageRun> runs = (PageMask::of(reserved.pages) - had).runs();
  if (runs.size() != 1) return {};
  JournalRecord own = record_about(Change::own, reserved.logical, reserved.target);
  own.count = JournalRecord::count_of(runs[0]);
  if (!context_.promises.try_to_open(promised_bytes(own))) return {};

  reserved.copy = std::make_unique_for_overwrite<uint8_t[]>(length);
  const std::span copy(reserved.copy.get(), length);
  gather(from, copy);
  note_use(this, &reserved, copy.data());
  reserved.data = as_iovec(copy);
  reserved.promise = promise_of(
      own, copy.subspan(runs[0].first * page_bytes - offset % block_bytes, promised_bytes(own)));
  map_.record_a_promise(*reserved.promise);
  reserved.promised_by = map_.last_record();
  return guard("promised_data_is_a_copy") ? Buffers(&reserved.data, 1) : Buffers();
}

Task<Status> VersionedIo::finish(Reservation reservation, Status written) {
  const Reserved& reserved = reserved_.at(reservation);
  Status status = guard("failed_write_has_no_record") ? written : ok();
  if (status) status = co_await map_.prepare_step(reserved.logical, reserved.target.plane);
  const bool can_wait = reserved.promise && context_.promises.lets_an_own_wait();
  if (status) {
    map_.own(reserved.logical, reserved.target, reserved.pages,
             can_wait ? Journal::Haste::none : Journal::Haste::at_once);
  }
  Sequence needed = map_.last_record();
  if (reserved.promise && status) {
    context_.promises.note_closed(closing_of(*reserved.promise, Change::own), needed);
    if (!context_.promises.may_be_passed(reserved.promised_by)) needed = reserved.promised_by;
  } else if (reserved.promise) {
    (void)co_await withdraw(*reserved.promise);
  }
  end_reservation(reservation);
  CO_TRY(written);
  if (status && guard("answer_follows_the_record"))
    status = co_await context_.journal.written(needed);
  co_return status;
}

// It has no deadline. If the promise stayed open, a replay could add the pages to a sealed
// snapshot.
Task<Status> VersionedIo::withdraw(JournalRecord promise) {
  reached("promise_was_withdrawn");
  Journal& journal = context_.journal;
  while (!journal.has_room())
    CO_TRY(co_await context_.session.sleep(context_.session.beat_interval() / 16));
  CO_TRY(context_.session.alive());
  const JournalRecord withdrawal = closing_of(promise, Change::withdraw);
  map_.record_a_promise(withdrawal);
  context_.promises.note_closed(withdrawal, map_.last_record());
  co_return co_await map_.written();
}

Task<Status> VersionedIo::read_to_merge(uint64_t offset, Bytes& into) {
  constexpr int max_attempts = 4;
  Bytes again(into.size());
  const std::array both{as_iovec(into), as_iovec(again)};
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    TaskGroup reads(context_.session.runtime());
    for (const iovec& one : both) reads.spawn(read(last_epoch, offset, {&one, 1}));
    CO_TRY(co_await reads.join());
    if (into == again || !guard("merged_bytes_are_read_twice")) co_return ok();
  }
  co_return fail(Code::io, "a page reads differently each time; check the array");
}

Task<Status> VersionedIo::write_first(uint64_t offset, Buffers from) {
  const uint64_t end = offset + total_bytes(from);
  const PageRun pages = PageRun::around(offset, end - offset);
  const Reservation reservation = reserve(block_at(offset), pages);
  const Version target = reserved_.at(reservation).target;
  // A page that the version has already is patched in place, like that of any block.
  Bytes head(target.mask.has(pages.first) ? 0 : offset % page_bytes);
  Bytes tail(target.mask.has(pages.end - 1) ? 0 : round_up(end, page_bytes) - end);
  std::vector<iovec> whole(from.begin(), from.end());
  if (!head.empty()) whole.insert(whole.begin(), as_iovec(head));
  if (!tail.empty()) whole.push_back(as_iovec(tail));
  TaskGroup reads(context_.session.runtime());
  if (!head.empty()) reads.spawn(read_to_merge(offset - head.size(), head));
  if (!tail.empty()) reads.spawn(read_to_merge(end, tail));
  Status status = co_await reads.join();
  if (const uint64_t begin = offset - head.size(); status) {
    // A write that makes the file longer waits for the record of its size in any case.
    // A peer reads what is promised, whatever its epoch.
    const bool may_promise = end <= map_.root().size && !epochs_.has_a_draft();
    const Buffers copy = may_promise ? promise(reservation, begin, whole) : Buffers();
    status = co_await io_.write(target.entry.block(), begin, copy.empty() ? whole : copy);
  }
  co_return co_await finish(reservation, status);
}

Status VersionedIo::cover_with_zeros(LogicalBlock logical, PageRun pages) {
  if (const std::optional<Version> zeros = private_version(logical)) {
    ATSFS_ASSERT(zeros->entry.is_hole());
    map_.own(logical, *zeros, pages);
    return ok();
  }
  ASSIGN(const std::optional<Plane> plane, map_.make_room_for_a_version(logical));
  if (!plane) return fail(pool_is_dry());
  map_.open(logical, {*plane, epochs_.current(), pages});
  return ok();
}

Task<Status> VersionedIo::zero(LogicalBlock logical, PageRun pages) {
  CO_TRY(co_await map_.prepare_step(logical));
  if (!has_data(logical, pages)) co_return ok();
  const std::optional<Version> target = private_version(logical);
  if (!target || !target->entry.is_live()) co_return cover_with_zeros(logical, pages);
  auto zeroing = io_.zero(target->entry.block(), pages.first * page_bytes, pages.end * page_bytes);
  if (target->mask.has(pages)) co_return co_await zeroing;
  const Reservation reservation = reserve(logical, pages);
  const Status zeroed = co_await zeroing;
  co_return co_await finish(reservation, zeroed);
}

Task<Status> VersionedIo::trim(LogicalBlock first, LogicalBlock end, bool& has_discarded) {
  for (LogicalBlock logical = first; logical < std::min(end, wide_end);) {
    if (!map_.can_step(logical)) CO_TRY(co_await map_.prepare_step(logical));
    CO_TRY(context_.session.alive());
    if (!may_have_data(logical)) {
      ++logical;
      continue;
    }
    const std::optional<Version> target = private_version(logical);
    if (!target || !target->entry.is_live()) {
      CO_TRY(cover_with_zeros(logical, PageRun::whole()));
      continue;
    }
    has_discarded = true;
    if (target->plane == Plane{}) {  // the last snapshot has gone since the caller looked
      CO_TRY(co_await discards_.discard(logical, 1));
    } else {
      discards_.discard(logical, *target);
    }
  }
  co_await context_.session.runtime().yield();  // guests share this thread
  co_return ok();
}

}  // namespace atsfs
