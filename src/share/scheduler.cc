#include "share/scheduler.h"

#include "share/cost.h"

namespace atsfs {
namespace {

constexpr Duration guests_are_remembered_for = 5s;
// What the slots say is news for so long. When a flood begins a host reads them far more often,
// for that long, and gives the others a while to say that they flood too.
constexpr Duration news_lasts = 1s, pause_between_readings = 100ms, time_to_be_warned = 300ms;
constexpr Duration pause_after_a_slow_probe = 10ms;
constexpr double probes_of_all_hosts = 256, least_probe_rate = 5, most_probe_rate = 80;
constexpr double probe_rate_on_suspicion = 25;
constexpr int beats_to_hear_mute_peers = 3;

}  // namespace

Scheduler::Scheduler(Commons& commons)
    : commons_(commons),
      runtime_(commons.runtime()),
      pace_(commons, [this] { begin_chores(); }),
      chores_begun_(runtime_),
      probes_wanted_(runtime_),
      news_wanted_(runtime_),
      never_(runtime_) {}

bool Scheduler::has_guests() const {
  return !guests_seen_at_ || runtime_.now() < *guests_seen_at_ + guests_are_remembered_for;
}

void Scheduler::publish() {
  demand_.has_guests = has_guests();
  guests_.describe(demand_);
  chores_.describe(demand_);
  commons_.publish(demand_);
  if (wants_probes()) probes_wanted_.notify_all();
}

void Scheduler::announce_a_change_of_policy() {
  ++demand_.policy_changes;
  publish();
}

void Scheduler::ask_about(uint16_t question) {
  if (std::exchange(demand_.question, question) == question) return;
  publish();
  if (question != 0) commons_.beat_soon();
}

void Scheduler::tell_of_limits(std::vector<LimitUse> uses) {
  std::ranges::sort(uses, std::greater(),
                    [](const LimitUse& use) { return std::max(use.requests, use.bytes); });
  uses.resize(std::min(uses.size(), max_tenants_in_a_demand));
  demand_.limits = std::move(uses);
}

void Scheduler::note_heartbeat(Duration took) {
  const FleetDemand fleet = commons_.fleet();
  const bool are_chores_light = pace_.is_active() ? chores_.is_at_its_least(fleet)
                                                  : fleet.chore_window <= ChoreRule::least_window;
  gauge_.note_heartbeat(took, fleet.top_rate == 0 && demand_.top_rate == 0 && are_chores_light);
  probing_hosts_ = 1 + std::max(fleet.holding_hosts, fleet.chore_hosts);
  publish();
}

// Guests and chores are looked at apart, and each wants whole looks of probes.
uint64_t Scheduler::settle_gauge() {
  if (runtime_.now() >= settled_at_ + look_interval * 3 / 4) {
    settled_at_ = runtime_.now();
    readings_ += gauge_.settle();
  }
  return readings_;
}

// No flood is held for guests that nobody has heard of.
void Scheduler::note_guests() {
  const bool are_new = !has_guests();
  guests_seen_at_ = runtime_.now();
  if (!are_new) return;
  publish();
  if (const FleetDemand fleet = commons_.fleet(); fleet.hosts > 0 && fleet.guest_hosts < 2)
    commons_.beat_soon();
}

bool Scheduler::glance_at_guests(Duration elapsed, IoTotals traffic) {
  const Instant now = runtime_.now();
  if (traffic.requests > 0) note_guests();
  if (!guests_.glance(now, elapsed, traffic, gauge_)) return false;
  if (now >= std::exchange(alerted_at_, now) + news_lasts && now >= onset_at_ + 5 * news_lasts) {
    onset_at_ = now;
    news_wanted_.notify_all();
  }
  return now < onset_at_ + 2 * news_lasts || guests_.is_holding();
}

void Scheduler::look_at_guests(Duration elapsed, std::span<const ImageUse> images, HostLine& line) {
  const Instant now = runtime_.now();
  if (!images.empty()) {
    note_guests();
  } else if (!guests_seen_at_) {
    guests_seen_at_ = now - guests_are_remembered_for;
  }
  const uint64_t reading = settle_gauge();
  const bool has_probed = std::exchange(reading_of_guests_, reading) != reading;
  const bool was_holding = guests_.is_holding();
  const FleetDemand fleet = images.empty() ? FleetDemand{} : commons_.fleet();
  if (probe_sent_at_) gauge_.note_unanswered(now - *probe_sent_at_);
  const bool has_heard =
      now < heard_at_ + news_lasts && heard_at_ >= warned_at_ + time_to_be_warned;
  guests_.look({now, elapsed, line, has_probed && gauge_.delay() > 0, has_heard}, images, fleet,
               gauge_);
  if (wants_news()) news_wanted_.notify_all();
  publish();
  // Those who only suffer from a flood must not take themselves for the busiest.
  const bool is_news = guests_.is_holding()
                           ? !was_holding
                           : guests_.suspects_a_flood() && now >= warned_at_ + 5 * news_lasts;
  if (!is_news) return;
  warned_at_ = now;
  commons_.beat_soon();
}

void Scheduler::begin_chores() {
  const FleetDemand fleet = commons_.fleet();
  chores_.begin(fleet, has_guests() || fleet.has_guests);
  chores_began_at_ = runtime_.now();
  has_asked_about_chores_ = false;
  pace_.set_window(chores_.window(fleet));
  chores_begun_.notify_all();
}

Task<> Scheduler::watch_chores() {
  for (;;) {
    if (!pace_.is_active() && !co_await commons_.wait(chores_begun_, std::nullopt)) co_return;
    const Instant began = runtime_.now();
    if (!co_await commons_.wait(never_, look_interval)) co_return;
    look_at_chores(runtime_.now() - began);
    if (chores_.is_pressing() && !has_asked_about_chores_) co_await hear_of_chores();
  }
}

void Scheduler::look_at_chores(Duration elapsed) {
  const ChorePace::Use use = pace_.take_use();
  const uint64_t reading = settle_gauge();
  const bool has_probed = std::exchange(reading_of_chores_, reading) != reading;
  if (pace_.end_if_idle()) {
    chores_.end();
  } else {
    const FleetDemand fleet = commons_.fleet();
    if (runtime_.now() >= chores_began_at_ + beats_to_hear_mute_peers * commons_.beat_interval())
      chores_.note_heard();
    chores_.look({use.cost_seconds / in_seconds(std::max(elapsed, look_interval)), use.has_waited,
                  has_probed, has_guests() || fleet.has_guests},
                 fleet, gauge_);
    pace_.set_window(chores_.window(fleet));
  }
  publish();
}

// Hosts that began together speak now, and all listen a moment later.
Task<> Scheduler::hear_of_chores() {
  has_asked_about_chores_ = true;
  if (const FleetDemand fleet = commons_.fleet(); fleet.is_mute || fleet.hosts == 0) co_return;
  commons_.beat_soon();
  (void)co_await commons_.wait(never_, look_interval / 2);
  co_await commons_.read_slots();
  chores_.note_heard();
  pace_.set_window(chores_.window(commons_.fleet()));
}

bool Scheduler::wants_probes() const {
  return guests_.is_holding() || guests_.suspects_a_flood() || chores_.is_pressing();
}

// At random, or they could fall into step with this host's own requests.
Duration Scheduler::pause_between_probes() {
  if (!guests_.is_holding() && guests_.suspects_a_flood() && gauge_.is_last_probe_slow() &&
      !gauge_.is_congested())
    return pause_after_a_slow_probe;
  const double rate =
      guests_.suspects_a_flood() && !guests_.is_holding()
          ? probe_rate_on_suspicion
          : std::clamp(probes_of_all_hosts / probing_hosts_, least_probe_rate, most_probe_rate);
  return from_seconds(double(runtime_.random() % 2048) / 1024 / rate);
}

Task<> Scheduler::keep_probing() {
  for (;;) {
    if (!wants_probes() && !co_await commons_.wait(probes_wanted_, std::nullopt)) co_return;
    const Instant sent = runtime_.now();
    probe_sent_at_ = sent;
    const Status status = co_await commons_.probe();
    probe_sent_at_.reset();
    const Duration took = runtime_.now() - sent;
    if (status) gauge_.note_probe(took);
    const Duration pause = status ? pause_between_probes() - took : commons_.beat_interval();
    if (!co_await commons_.wait(never_, std::max(pause, 0ns))) co_return;
  }
}

bool Scheduler::wants_news() const {
  const Instant now = runtime_.now();
  const bool is_in_doubt = guests_.suspects_a_flood() && !guests_.is_holding() &&
                           gauge_.is_congested() && now >= heard_at_ + news_lasts;
  return is_in_doubt || now < onset_at_ + news_lasts;
}

Task<> Scheduler::keep_listening() {
  for (;;) {
    if (!wants_news() && !co_await commons_.wait(news_wanted_, std::nullopt)) co_return;
    const Instant asked = runtime_.now();
    if (commons_.fleet().hosts > 0) co_await commons_.read_slots();
    heard_at_ = asked;
    if (!co_await commons_.wait(never_, pause_between_readings)) co_return;
  }
}

}  // namespace atsfs
