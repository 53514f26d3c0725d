#include "claim/claim.h"

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "claim/fencing.h"
#include "claim/settlement.h"
#include "layout/region.h"

namespace atsfs {
namespace {

constexpr int max_tries = 6;

bool is_of_volume(const SectorBytes& bytes, const Geometry& geometry) {
  const auto envelope = open_envelope(bytes);
  return envelope && envelope->volume_id == geometry.volume_id;
}

// A flush can take longer than the stale window, so a heartbeat that failed is left to the next.
// With timed fencing a flush may also wait for the heartbeat that confirms this host.
bool may_wait_for_a_flush(const HostSession& session, Sector address, Lane lane) {
  if (lane != Lane::control) return true;
  if (session.fencing().holds_flushes()) return false;
  const bool is_own_slot =
      session.self() && address == session.geometry().slot(session.self().slot);
  return !is_own_slot || !guard("heartbeat_waits_for_no_flush");
}

// Only its slot tells such a host that it was taken over, so a damaged one may have said that.
bool is_the_only_proof_of_life(const HostSession& session, Sector address) {
  return !session.fencing().every_command_vouches() && session.self() &&
         address == session.geometry().slot(session.self().slot);
}

// A heartbeat is sent again for any time, so the host ends before a takeover of it can have.
Task<Result<bool>> only_while_confirmed(HostSession& session, Task<Result<bool>> swap) {
  constexpr Duration step = 10ms;
  std::optional<TimerId> timer;
  std::function<void()> check = [&] {
    timer.reset();
    if (session.may_answer_at(session.runtime().now() + step)) {
      timer = session.runtime().schedule(step, check);
    } else {
      (void)session.fence(
          "this host's slot is damaged and its heartbeat overdue, so it may have been taken over");
    }
  };
  check();
  CO_TRY(session.alive());
  const Result<bool> won = co_await std::move(swap);
  if (timer) session.runtime().cancel(*timer);
  co_return won;
}

SwapReply reply_of(const Result<bool>& won) {
  if (won) return SwapReply::miscompare;
  return failed_with(won, Code::no_space) ? SwapReply::no_space : SwapReply::failure;
}

ReadBack compare(const Result<SectorBytes>& now, const SectorBytes& expected,
                 const SectorBytes& desired) {
  if (!now) return ReadBack::unreadable;
  if (*now == desired) return ReadBack::desired;
  return *now == expected ? ReadBack::unchanged : ReadBack::changed;
}

}  // namespace

Task<Status> Backoff::pause() {
  Duration delay = next_ / 2 + Duration(session_.runtime().random() % (next_.count() / 2 + 1));
  next_ = std::min(2 * next_, longest_);
  return session_.sleep(delay);
}

bool ClaimedSector::belongs_here(const SectorBytes& bytes) const {
  return is_record_of(bytes, session_.geometry(), address_) ||
         (may_be_blank_ && is_all_zeros(bytes));
}

// Mending waits for takeovers, which can pass a destroyed record but not an unreadable one. That
// of a region waits for checkpoints too, which give regions back.
bool ClaimedSector::waits_for_mending(const Result<SectorBytes>& found, Damage damage) const {
  if (found) {
    const auto region = decode<RegionRecord>(bytes_, session_.geometry(), address_);
    const bool is_a_release = region && region->record.owner == session_.self() &&
                              guard("release_of_a_region_awaits_no_mending");
    return lane_ == Lane::metadata && damage == Damage::fail && !is_a_release &&
           !belongs_here(*found);
  }
  return failed_with(found, Code::io) && (lane_ == Lane::metadata || lane_ == Lane::recovery);
}

Task<Result<SectorBytes>> ClaimedSector::fetch(Damage damage) {
  Result<SectorBytes> found = co_await read();
  DamageWatch* watch = session_.damage_watch();
  if (!watch || (found && belongs_here(*found))) co_return found;
  watch->report(address_);
  const Duration deadline = watch->deadline();
  for (bool is_hopeful = true; is_hopeful && waits_for_mending(found, damage);) {
    is_hopeful = co_await watch->await_news(address_, deadline);
    found = co_await read();
  }
  co_return found;
}

Task<Result<bool>> ClaimedSector::swap(const SectorBytes& expected, const SectorBytes& desired) {
  DamageWatch* watch = session_.damage_watch();
  const uint64_t begun = watch ? watch->begin(address_, desired) : 0;
  Result<bool> won = co_await session_.compare_and_write(address_, expected, desired, lane_);
  if (watch) watch->end(address_, begun, std::span(desired).first(won == true ? sector_bytes : 0));
  co_return won;
}

Task<Result<SectorBytes>> ClaimedSector::read() {
  DamageWatch* watch = session_.damage_watch();
  // Callers treat damage as lasting, so one bad read is not enough to report it.
  SectorBytes bytes;
  Status failure;
  for (int attempt = 0; attempt < 3; ++attempt) {
    const uint64_t begun = watch ? watch->begin(address_, {}) : 0;
    Status status = co_await session_.read(address_, bytes, lane_);
    if (watch) watch->end(address_, begun, std::span(bytes).first(status ? sector_bytes : 0));
    if (status && belongs_here(bytes)) co_return bytes;
    if (!failed_with(status, Code::io)) CO_TRY(status);
    if (!status) failure = status;
  }
  CO_TRY(failure);
  co_return bytes;
}

Task<Result<SectorBytes>> ClaimedSector::exchange(const SectorBytes& desired, Damage damage) {
  ATSFS_ASSERT(desired != bytes_);  // or a win could not be told from a loss
  SectorBytes expected = bytes_;
  Backoff backoff(session_, 20ms, 1s);
  for (int attempt = 1;; ++attempt) {
    ATSFS_ASSERT(attempt <= max_tries);
    Task<Result<bool>> plain = swap(expected, desired);
    const bool may_revive =
        is_the_only_proof_of_life(session_, address_) && !open_envelope(expected);
    Task<Result<bool>> swapping =
        may_revive ? only_while_confirmed(session_, std::move(plain)) : std::move(plain);
    Result<bool> won = co_await swapping;
    if (won && *won) co_return desired;
    if (failed_with(won, Code::fenced)) co_return fail(won.error());
    const bool must_read_back = !won || guard("miscompare_is_read_back");
    if (!must_read_back) co_return expected;

    Result<SectorBytes> now = co_await fetch(damage);
    if (now && *now == desired) {
      // A copy that did not report its win promises no FUA, and one that was cut off may be the
      // reason for a miscompare.
      const bool may_be_cached = session_.device().info().volatile_cache;
      const bool proves_it = won && may_be_cached && guard("miscompare_promises_no_fua");
      if (proves_it && attempt < max_tries) {
        expected = desired;
        continue;
      }
      if (proves_it) won = fail(Code::io, "the array keeps losing a claim; check the paths");
      if (!won && !may_wait_for_a_flush(session_, address_, lane_)) co_return fail(won.error());
      if (!won && may_be_cached) {
        CO_TRY(co_await session_.barrier(lane_));
        // The cache may have been lost just before the flush.
        if (guard("claim_is_read_after_its_flush")) now = co_await fetch(damage);
      }
    }
    const bool may_overwrite = now && damage == Damage::overwrite;
    const bool may_be_the_next_volumes = may_overwrite &&
                                         !is_of_volume(*now, session_.geometry()) &&
                                         session_.fencing().lets_hosts_outlast_a_format();
    if (may_be_the_next_volumes) CO_TRY(co_await session_.require_same_volume());

    switch (settle({.reply = reply_of(won),
                    .found = compare(now, expected, desired),
                    .is_our_damage = may_overwrite && !open_envelope(*now),
                    .is_last_try = attempt == max_tries})) {
      case Settlement::won:
        reached("lost_reply_had_won");
        co_return desired;
      case Settlement::lost:
        co_return now;
      case Settlement::overwrite:
        reached("owner_rewrote_damaged_record");
        expected = *now;
        break;
      case Settlement::try_again:
        CO_TRY(co_await backoff.pause());
        break;
      case Settlement::unknown:
        co_return fail(won ? now.error() : won.error());
    }
  }
}

}  // namespace atsfs
