#include "claim/claim.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr int max_tries = 6;

bool is_damaged(const SectorBytes& bytes) { return !is_all_zeros(bytes) && !open_envelope(bytes); }

bool is_of_volume(const SectorBytes& bytes, const Geometry& geometry) {
  const auto envelope = open_envelope(bytes);
  return envelope && envelope->volume_id == geometry.volume_id;
}

// A flush waits for resends, and those may wait for a heartbeat: one that names their path or, with
// timed fencing, one that confirms this host.
bool may_wait_for_a_flush(const HostSession& session, Sector address, Lane lane) {
  if (lane != Lane::control) return true;
  if (session.superblock().timed_fencing) return false;
  const bool is_own_slot =
      session.self() && address == session.geometry().slot(session.self().slot);
  return !is_own_slot || !guard("heartbeat_waits_for_no_flush");
}

}  // namespace

Task<Status> Backoff::pause() {
  Duration delay = next_ / 2 + Duration(session_.runtime().random() % (next_.count() / 2 + 1));
  next_ = std::min(2 * next_, longest_);
  return session_.sleep(delay);
}

Task<Result<SectorBytes>> ClaimedSector::fetch() {
  // Callers treat damage as lasting, so one bad read is not enough to report it.
  SectorBytes bytes;
  Status failure;
  for (int attempt = 0; attempt < 3; ++attempt) {
    Status status = co_await session_.read(address_, bytes, lane_);
    if (status && !is_damaged(bytes)) co_return bytes;
    if (!failed_with(status, Code::io)) CO_TRY(status);
    if (!status) failure = status;
  }
  CO_TRY(failure);
  co_return bytes;
}

Task<Result<SectorBytes>> ClaimedSector::exchange(const SectorBytes& desired, Damage damage) {
  SectorBytes expected = bytes_;
  Backoff backoff(session_, 20ms, 1s);
  for (int attempt = 1;; ++attempt) {
    Result<bool> won = co_await session_.compare_and_write(address_, expected, desired, lane_);
    if (won && *won) co_return desired;
    if (failed_with(won, Code::fenced)) co_return fail(won.error());
    if (won && !guard("miscompare_is_read_back")) co_return expected;

    Result<SectorBytes> now = co_await fetch();
    if (now && *now == desired) {
      reached("lost_reply_had_won");
      if (!won && !may_wait_for_a_flush(session_, address_, lane_)) co_return fail(won.error());
      if (!won) CO_TRY(co_await session_.barrier(lane_));  // a failed command promises no FUA
      co_return desired;
    }
    // No key keeps a host of a timed volume out of the next volume on its LUN.
    if (now && damage == Damage::overwrite && session_.superblock().timed_fencing &&
        !is_of_volume(*now, session_.geometry())) {
      CO_TRY(co_await session_.require_same_volume());
    }
    if (now && damage == Damage::overwrite && !open_envelope(*now) && attempt < max_tries) {
      reached("owner_rewrote_damaged_record");
      expected = *now;
      continue;
    }
    if (now && (won || *now != expected)) co_return now;
    if (attempt >= max_tries || failed_with(won, Code::no_space)) {
      co_return fail(won ? now.error() : won.error());
    }
    CO_TRY(co_await backoff.pause());
  }
}

}  // namespace atsfs
