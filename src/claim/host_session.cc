#include "claim/host_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "claim/fencing.h"
#include "claim/settings_note.h"

namespace atsfs {
namespace {

constexpr uint8_t unreadable_filler = 0xFF;
constexpr Duration first_flush_patience = 15s;
constexpr Duration patience_with_a_voucher = 20ms;
constexpr uint32_t most_vouchers = 16;

}  // namespace

HostSession::HostSession(Runtime& runtime, Device& device, VolumeDescription volume, Features known)
    : runtime_(runtime),
      device_(device),
      volume_(std::move(volume)),
      fencing_(Fencing::of(superblock())),
      known_features_(known) {}

bool HostSession::has_the_pace_of(Deadlines other) const {
  return fencing_.have_one_pace(superblock().deadlines(), other);
}

void HostSession::become(Incarnation self) {
  ATSFS_ASSERT(!self_ && self && geometry().has_slot(self));
  self_ = self;
}

void HostSession::become_nobody() {
  ATSFS_ASSERT(self_.slot.value >= geometry().host_slots);  // so it has no journal to leave behind
  self_ = {};
  confirm_until(Instant::max());
}

Task<Status> HostSession::reread_superblock() {
  CO_ASSIGN(Bytes bytes, co_await read_table(superblock_address, 1, Lane::metadata));
  // While the superblock is damaged, the volume keeps the size that we know.
  auto superblock = decode<Superblock>(bytes, geometry(), superblock_address);
  if (!superblock) {
    if (damage_watch_) damage_watch_->report(superblock_address);
    co_return ok();
  }
  if (superblock->record.deadlines() != volume_.superblock.deadlines() ||
      superblock->record.drains_on != volume_.superblock.drains_on) {
    const auto note = co_await read_settings_note(device_, geometry());
    CO_TRY(watch(note ? ok() : fail(note.error())));
    if (note->later) co_return ok();  // it has gone back, which is damage too
  }
  volume_.superblock.drains_on = superblock->record.drains_on;
  device_.trust_preemption_on(superblock->record.drains_on);
  if (!has_the_pace_of(superblock->record.deadlines())) {
    co_return fence("the volume's grace has changed under this host");
  }
  volume_.superblock.set_deadlines(superblock->record.deadlines());
  if (const Features seen = superblock->record.features; seen - features_) {
    CO_ASSIGN(const auto durable, co_await read_once_durable());
    if (durable) hear_of(seen & durable->features);
  }
  const uint32_t regions = std::min(superblock->record.shape.regions, geometry().max_regions);
  if (regions <= geometry().regions) co_return ok();
  CO_TRY(watch(co_await device_.refresh_info()));
  if (first_sector(geometry().first_block({regions})).value > device_.info().sectors)
    co_return ok();
  CO_ASSIGN(const auto durable, co_await read_once_durable());
  if (durable && durable->shape.regions >= regions) {
    volume_.geometry.regions = std::max(regions, geometry().regions);
  }
  co_return ok();
}

// Without FUA, a compare-and-write can be read before it is safe from a power cut. What was seen
// before this, and is seen again, will last.
Task<Result<std::optional<Superblock>>> HostSession::read_once_durable() {
  if (guard("feature_is_durable_before_use")) CO_TRY(co_await barrier(Lane::metadata));
  CO_ASSIGN(Bytes bytes, co_await read_table(superblock_address, 1, Lane::metadata));
  const auto again = decode<Superblock>(bytes, geometry(), superblock_address);
  co_return again ? std::optional(again->record) : std::nullopt;
}

Task<Status> HostSession::require_same_volume() {
  for (Sector address : {superblock_address, superblock_copy_address}) {
    SectorBytes bytes;
    CO_TRY(co_await read(address, bytes, Lane::control));
    const auto superblock = decode<Superblock>(bytes, geometry(), address);
    if (!superblock) continue;
    if (superblock->record.under_repair) co_return fence("a repair has taken this host for dead");
    co_return ok();
  }
  co_return fence("the volume's superblock is gone; the LUN has been formatted or overwritten");
}

std::unexpected<Error> HostSession::fence(Error reason) {
  ATSFS_ASSERT(reason.code == Code::fenced);
  if (!fenced_) {
    spdlog::debug("incarnation {}.{} ends: {}", self_.slot, self_.number, reason.message);
    fenced_ = reason;
    may_answer_until_ = Instant::min();
    device_.abandon(std::move(reason.message));
    for (Signal* signal : waits_) signal->notify_all();
  }
  return fail(*fenced_);
}

void HostSession::note_heartbeat(Instant sent) {
  ATSFS_ASSERT(self_);
  device_.set_grace(superblock().grace());
  device_.set_end_of_stale_window(sent + superblock().stale_window);
  if (!fencing_.every_command_vouches() || !guard("no_clock_vouches_for_memory"))
    claims_held_until_ = std::max(claims_held_until_, sent + confirmation_span());
  confirm_until(sent + confirmation_span());
}

void HostSession::confirm_until(Instant time) {
  confirmed_until_ = time;
  if (!fenced_) may_answer_until_ = confirmed_until_;
  fencing_.hold_resends_after(device_, time);
  confirmation_.notify_all();
}

Task<Status> HostSession::confirmed() {
  if (!guard("overdue_host_holds_requests")) co_return alive();
  while (!is_confirmed()) {
    reached("request_held_for_heartbeat");
    CO_TRY(co_await wait(confirmation_));
  }
  co_return alive();
}

Task<Status> HostSession::vouch_for(Moment asked) {
  const bool must_ask_the_array = !is_vouched_for(asked) && guard("memory_is_vouched_for");
  if (!must_ask_the_array) co_return ok();
  for (Instant now; (now = runtime_.now()) < voucher_due_;) {
    CO_TRY(co_await wait(vouched_, std::min(voucher_due_ - now, patience_with_a_voucher)));
    if (is_vouched_for(asked)) co_return ok();
  }
  voucher_due_ = runtime_.now() + patience_with_a_voucher;
  reached("array_vouched_for_memory");
  SectorBytes any;
  Status status = co_await read(superblock_address, any, Lane::metadata);
  // Any sector will do, so it tries others, each in a page of its own.
  for (uint32_t other = 0; other < most_vouchers && failed_with(status, Code::io); ++other) {
    if (other > 0) (void)co_await sleep(other * 10ms);
    status = co_await read(superblock_copy_address + other * page_sectors, any, Lane::metadata);
  }
  voucher_due_ = Instant::min();
  vouched_.notify_all();
  co_return failed_with(status, Code::io) && is_vouched_for(asked) ? ok() : status;
}

Task<Status> HostSession::wait(Signal& signal, std::optional<Duration> limit) {
  CO_TRY(alive());
  auto entry = waits_.insert(waits_.end(), &signal);
  co_await Signal::Waiter(signal, limit);
  waits_.erase(entry);
  co_return alive();
}

template <typename T>
Task<Result<T>> HostSession::send(Task<Result<T>> command, Lane lane, bool meets_array) {
  CO_TRY(alive());
  if (lane == Lane::control) co_return watch(co_await command);
  if (!is_confirmed()) CO_TRY(co_await confirmed());
  if (quiescent_) co_return fail(being_unmounted());
  if (lane == Lane::recovery && recall_ != Recall::none) co_return fail(recalled());
  auto entry = in_flight_.enter();
  const uint64_t number = ++commands_sent_;
  Task<Result<T>> tracked =
      lane == Lane::recovery ? recovery_steps_.track(std::move(command)) : std::move(command);
  Result<T> outcome = watch(co_await tracked);
  if (outcome && meets_array && fencing_.every_command_vouches())
    latest_success_ = std::max(latest_success_, number);
  co_return outcome;
}

Task<Status> HostSession::within_volume(Sector sector, Task<Status> change) {
  return sector < geometry().end() ? std::move(change) : if_grown_to(sector, std::move(change));
}

Task<Status> HostSession::if_grown_to(Sector sector, Task<Status> change) {
  CO_TRY(co_await require_within_volume(sector));
  co_return co_await change;
}

// A map can name a block past the end that we know: rightly, if a peer has grown the volume.
Task<Status> HostSession::require_within_volume(Sector sector) {
  if (sector >= geometry().end()) CO_TRY(co_await reread_superblock());
  if (sector >= geometry().end() && damage_watch_ && guard("copy_vouches_for_a_grown_volume")) {
    // The peer may have mounted by the copy of a damaged superblock, which a grow writes first.
    CO_ASSIGN(const Bytes bytes, co_await read_table(superblock_copy_address, 1, Lane::metadata));
    const auto copy = decode<Superblock>(bytes, geometry(), superblock_copy_address);
    const uint32_t regions =
        copy ? std::min(copy->record.shape.regions, geometry().max_regions) : 0;
    const Sector end = first_sector(geometry().first_block({regions}));
    if (sector < end) CO_TRY(watch(co_await device_.refresh_info()));
    if (sector < end && end.value <= device_.info().sectors)
      volume_.geometry.regions = std::max(regions, geometry().regions);
  }
  if (sector < geometry().end()) co_return ok();
  co_return fail(Code::damaged,
                 "a map names sector {}, past the end of the volume; run 'atsfs check'", sector);
}

Task<Status> HostSession::read(Sector first, Buffers into, Route route) {
  const Lane lane = route.lane;
  if (lane != Lane::control && fencing_.holds_read_answers()) return read_aside(first, into, lane);
  return send(device_.read(first, into, route), lane);
}

// `into` may be a guest's memory, so nothing goes there before a heartbeat has vouched for it (P6).
Task<Status> HostSession::read_aside(Sector first, Buffers into, Lane lane) {
  Bytes bytes(total_bytes(into));
  const iovec aside = as_iovec(bytes);
  CO_TRY(co_await send(device_.read(first, Buffers(&aside, 1), lane), lane));
  if (guard("late_read_waits_for_heartbeat")) CO_TRY(co_await confirmed());
  scatter(bytes, into);
  co_return ok();
}

Task<Status> HostSession::read(Sector first, std::span<uint8_t> into, Lane lane) {
  const iovec piece = as_iovec(into);
  co_return co_await read(first, Buffers(&piece, 1), lane);
}

Task<Status> HostSession::write(Sector first, Buffers from, Route route) {
  return within_volume(first, send(device_.write(first, from, route), route.lane));
}

Task<Status> HostSession::write(Sector first, std::span<const uint8_t> from, Lane lane) {
  const iovec piece = as_iovec(from);
  co_return co_await write(first, Buffers(&piece, 1), lane);
}

Task<Status> HostSession::zero(std::span<const Extent> extents, Lane lane) {
  Sector last;
  for (const Extent& extent : extents) last = std::max(last, extent.first);
  return within_volume(last, send(device_.zero(extents, lane), lane, !extents.empty()));
}

Task<Status> HostSession::unmap(std::span<const Extent> extents, Lane lane) {
  return send(device_.unmap(extents, lane), lane, false);  // there may be nothing to send
}

void HostSession::recall_recovery(Duration age) {
  if (replays_ > 0) recall_ = std::max(recall_, Recall::all_but_flushes);
  device_.recall(age);
}

void HostSession::give_up_flushes() {
  if (replays_ == 0) return;
  reached("replays_flush_given_up");
  recall_ = Recall::all;
  flushed_.notify_all();
}

Task<Status> HostSession::flush(Lane lane) {
  if (lane == Lane::recovery) co_return co_await recovery_steps_.track(flush_a_replay());
  Status flushed = co_await send(device_.flush(lane), lane, device_.info().volatile_cache);
  const bool fences =
      !flushed && !failed_with(flushed, Code::fenced) && guard("failed_flush_is_final");
  if (!fences) co_return flushed;
  co_return fence("the array failed a flush, so it may have lost writes: " +
                  flushed.error().message);
}

// A flush does no harm by landing late, so one that is overdue is left alone, and another is sent
// beside it. The first answer counts, unless the wait has been given up.
Task<Status> HostSession::flush_a_replay() {
  const auto outcome = std::make_shared<std::optional<Status>>();
  auto is_awaited = [&] { return !*outcome && !fenced_ && recall_ != Recall::all; };
  ++replay_flushes_;
  for (Duration patience = first_flush_patience; is_awaited(); patience *= 2) {
    const bool sends_one = patience == first_flush_patience || guard("overdue_flush_is_sent_again");
    if (sends_one) background_.spawn(flush_into(outcome));
    const Instant deadline = runtime_.now() + patience;
    while (is_awaited() && runtime_.now() < deadline) {
      (void)co_await wait(flushed_, deadline - runtime_.now());
    }
  }
  ATSFS_ASSERT(replay_flushes_ > 0);
  --replay_flushes_;
  CO_TRY(alive());
  co_return recall_ == Recall::all ? fail(recalled()) : **outcome;
}

Task<> HostSession::flush_into(std::shared_ptr<std::optional<Status>> outcome) {
  *outcome = co_await flush(Lane::metadata);
  flushed_.notify_all();
}

Task<Status> HostSession::barrier(Lane lane) {
  if (!device_.info().volatile_cache) co_return alive();
  co_return co_await flush(lane);
}

Task<Result<bool>> HostSession::compare_and_write(Sector sector, const SectorBytes& expected,
                                                  const SectorBytes& desired, Lane lane) {
  return send(device_.compare_and_write(sector, expected, desired, lane), lane);
}

Task<Result<Bytes>> HostSession::read_table(Sector first, uint64_t sectors, Lane lane) {
  Bytes table(sectors * sector_bytes);
  CO_TRY(co_await read_what_can_be(first, table, lane));
  co_return table;
}

Task<Status> HostSession::read_what_can_be(Sector first, std::span<uint8_t> into, Lane lane) {
  ATSFS_ASSERT(into.size() % sector_bytes == 0);
  Status status = co_await read(first, into, lane);
  if (!failed_with(status, Code::io)) co_return status;
  uint64_t half = into.size() / sector_bytes / 2;
  if (half == 0) {
    reached("metadata_sector_unreadable");
    std::ranges::fill(into, unreadable_filler);
    if (damage_watch_) damage_watch_->report(first);
    co_return ok();
  }
  CO_TRY(co_await read_what_can_be(first, into.first(half * sector_bytes), lane));
  co_return co_await read_what_can_be(first + half, into.subspan(half * sector_bytes), lane);
}

Task<Status> HostSession::quiesce() {
  quiescent_ = true;
  while (!in_flight_.is_empty()) CO_TRY(co_await wait(in_flight_.emptied()));
  co_return co_await barrier(Lane::control);
}

bool is_unreadable(std::span<const uint8_t> sectors) {
  ATSFS_ASSERT(sectors.size() % sector_bytes == 0);
  for (; !sectors.empty(); sectors = sectors.subspan(sector_bytes)) {
    auto is_filler = [](uint8_t byte) { return byte == unreadable_filler; };
    if (std::ranges::all_of(sectors.first(sector_bytes), is_filler)) return true;
  }
  return false;
}

}  // namespace atsfs
