#include "share/chore_rule.h"

#include "share/cost.h"

namespace atsfs {
namespace {

// A hungry host's guests stand still, which is worse than slower answers for the others.
constexpr double window_in_a_famine = 24;
constexpr double window_with_no_guests = 256;
constexpr double steepest_rise = 2.5;
// A window that is far from being used says nothing of the array.
constexpr double most_window_for_its_use = 3;

}  // namespace

void ChoreRule::begin(const FleetDemand& fleet, bool has_guests) {
  has_guests_ = has_guests;
  has_heard_ = fleet.hosts == 0;
  proposal_ = recent_window_ = std::max(least(fleet), fleet.chore_window / (fleet.hosts + 1));
}

double ChoreRule::least(const FleetDemand& fleet) const {
  const double of_all = !has_guests_      ? window_with_no_guests
                        : fleet.is_hungry ? window_in_a_famine
                                          : least_window;
  return of_all / (1 + (has_heard_ ? fleet.chore_hosts : fleet.hosts));
}

double ChoreRule::window(const FleetDemand& fleet) const {
  if (has_heard_ && is_alone(fleet)) return unbounded;
  const bool is_agreed = has_heard_ && !fleet.is_mute;
  const double mean = (fleet.chore_window + proposal_) / (fleet.chore_hosts + 1);
  return std::max(is_agreed ? mean : proposal_, least(fleet));
}

void ChoreRule::look(Look look, const FleetDemand& fleet, const Gauge& gauge) {
  if (std::exchange(has_guests_, look.has_guests) != look.has_guests && look.has_guests)
    proposal_ = recent_window_ = least(fleet);
  recent_use_ = smoothed(recent_use_, look.use);
  const bool presses = look.has_waited || look.use >= least_window;
  looks_since_pressing_ = presses ? 0 : std::min(looks_since_pressing_ + 1, looks_of_memory);

  const double most = look.has_waited && !is_alone(fleet)
                          ? unbounded
                          : std::max(most_window_for_its_use * recent_use_, least(fleet));
  recent_window_ = smoothed_ratio(recent_window_, std::min(window(fleet), most));
  if (!look.has_probed || gauge.delay() == 0) return;
  const double target = has_guests_ ? gauge.chores_target() : gauge.guests_target();
  const double rise = target / gauge.delay() + gauge.emptiness(target);
  proposal_ = recent_window_ * std::min(rise, steepest_rise);
}

void ChoreRule::describe(Demand& demand) const {
  demand.chore_window = Fixed::of(is_pressing() ? proposal_ : 0);
}

}  // namespace atsfs
