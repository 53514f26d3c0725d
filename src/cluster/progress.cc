#include "cluster/progress.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr Duration most_patience = 1h;

}  // namespace

void Progress::review(bool may_recall) {
  ATSFS_ASSERT(session_.self());
  const uint64_t beats = registry_.peer(session_.self().slot).record.beats;
  const std::optional<uint64_t> oldest = session_.recovery_steps().oldest();
  if (std::exchange(oldest_step_, oldest) != oldest || !oldest) {
    oldest_since_beat_ = beats;
    has_recalled_ = false;
    if (is_overdue()) lose_patience();
  }
  auto is_fencing = [](const Peer& peer) { return peer.record.state == SlotState::fencing; };
  if (!oldest && std::ranges::none_of(registry_.peers(), is_fencing)) patience_ = first_patience;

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
  if (spares_a_flush) return;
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

void Progress::lose_patience() {
  if (guard("recoverers_patience_grows")) patience_ = std::min(2 * patience_, most_patience);
}

}  // namespace atsfs
