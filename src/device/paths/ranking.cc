#include "device/paths/ranking.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t late_probes_of_a_slow_path = 5;
constexpr uint32_t ticks_between_flaps = 60;

// A probe waits behind what we have sent, and the path that carries the most must not be blamed for
// that. So it is given the time that 100 Mbit/s would take.
Duration allowance(const Probe& probe, Duration best_lag) {
  constexpr Duration noise = 10ms, for_each_byte = 80ns;
  return 4 * best_lag + noise + int64_t(probe.bytes_ahead) * for_each_byte;
}

}  // namespace

std::string_view name_of(Trouble trouble) {
  constexpr std::string_view names[] = {"", "slow", "silent", "flapping", "failing"};
  return names[size_t(trouble)];
}

void Conduct::note_tick() {
  ++ticks_since_loss_;
  if (++ticks_since_trouble_ > probation_ticks_) trouble_ = Trouble::none;
  if (ticks_since_trouble_ > ticks_to_forget) probation_ticks_ = 0;
}

void Conduct::note_probe(const Probe& probe, Duration best_lag) {
  const bool is_late = probe.lag.value_or(1s) > allowance(probe, best_lag);
  late_probes_ = is_late ? late_probes_ + 1 : 0;
  if (is_late && probe.was_silent) {
    note_trouble(Trouble::silent);
  } else if (late_probes_ >= late_probes_of_a_slow_path) {
    note_trouble(Trouble::slow);
  }
}

void Conduct::note_loss() {
  if (std::exchange(ticks_since_loss_, 0) <= ticks_between_flaps) note_trouble(Trouble::flapping);
}

void Conduct::note_trouble(Trouble trouble) {
  ticks_since_trouble_ = 0;
  if (trouble_ != Trouble::none) return;
  trouble_ = trouble;
  probation_ticks_ =
      std::clamp(2 * probation_ticks_, first_probation_ticks, longest_probation_ticks);
}

Rank rank_of(PortState state, Trouble trouble) {
  if (!is_active(state)) return Rank::closed;
  const bool is_detour = state == PortState::non_optimised && guard("optimised_port_is_preferred");
  if (trouble != Trouble::none && guard("troubled_path_is_avoided")) {
    return is_detour ? Rank::troubled_and_non_optimised : Rank::troubled;
  }
  return is_detour ? Rank::non_optimised : Rank::optimised;
}

}  // namespace atsfs
