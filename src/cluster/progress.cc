#include "cluster/progress.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr Duration most_patience = 1h;

}  // namespace

void Progress::review(bool may_recall, bool may_give_up_flushes) {
  ATSFS_ASSERT(session_.self());
  const uint64_t beats = registry_.peer(session_.self().slot).record.beats;
  const std::optional<uint64_t> oldest = session_.recovery_steps().oldest();
  note_overdue_peers();
  // A flush that was given up is no answer, so a step that has waited beside it gets no new time.
  const bool is_as_overdue = has_given_up_ && !has_recalled_ && oldest &&
                             *oldest <= newest_as_old_ && guard("given_up_flush_is_no_progress");
  if ((std::exchange(oldest_step_, oldest) != oldest && !is_as_overdue) || !oldest) {
    oldest_since_beat_ = beats;
    newest_as_old_ = session_.recovery_steps().newest();
    has_recalled_ = has_given_up_ = false;
    if (is_overdue()) lose_patience();
    beats_for_a_flush_ = 2 * (patience_ / session_.beat_interval() + peers_overdue_beats_);
  }
  auto is_fencing = [](const Peer& peer) { return peer.record.state == SlotState::fencing; };
  if (!oldest && std::ranges::none_of(registry_.peers(), is_fencing)) {
    patience_ = first_patience;
    peers_overdue_beats_ = 0;
  }

  const uint64_t waited = beats - oldest_since_beat_,
                 allowed = patience_ / session_.beat_interval();
  const auto overdue = uint16_t(std::min<uint64_t>(waited - std::min(waited, allowed), UINT16_MAX));
  if (overdue > 0 && !is_overdue()) {
    spdlog::warn("the array has not answered a command of a takeover for {}",
                 format_duration(patience_));
  }
  heartbeat_.bulletin().overdue_beats = overdue;
  // A flush is the command most likely to be slow, and the end of its session would wait for it.
  const bool spares_a_flush = session_.is_flushing_a_replay() && guard("flush_is_not_recalled");
  if (spares_a_flush) {
    has_given_up_ =
        waited > beats_for_a_flush_ && may_give_up_flushes && guard("overdue_flush_is_yielded");
    if (has_given_up_) session_.give_up_flushes();
    return;
  }
  // Once for each step, or a slow one would be sent again for ever.
  const bool is_announced = overdue > 0 && heartbeat_.announced().overdue_beats > 0;
  const bool recalls =
      is_announced && may_recall && !has_recalled_ && guard("overdue_takeover_is_recalled");
  if (recalls) {
    has_recalled_ = true;
    reached("takeover_recalled");
    session_.recall_recovery(patience_ / 2);
  }
}

void Progress::note_overdue_peers() {
  if (!guard("successor_waits_longer_for_a_flush")) return;
  for (const Peer& peer : registry_.peers()) {
    if (!peer.is_live() || peer.slot == session_.self().slot) continue;
    peers_overdue_beats_ =
        std::max<uint64_t>(peers_overdue_beats_, peer.record.bulletin.overdue_beats);
  }
}

void Progress::lose_patience() {
  if (guard("recoverers_patience_grows")) patience_ = std::min(2 * patience_, most_patience);
}

}  // namespace atsfs
