#include "device/paths/stall_watch.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr uint64_t max_patience_ticks = 3600;
constexpr uint32_t least_ping_patience_ticks = 2, max_doublings = 4;
constexpr uint64_t ticks_to_forgive = 180;

}  // namespace

// Time is counted in ticks, so that a pause of this process is not held against a path.
Task<> StallWatch::run() {
  uint64_t patience_used = 0;
  std::vector<std::pair<LoginNumber, uint64_t>> coming_up(links_.count());
  while (!links_.have_ended()) {
    co_await links_.pause(1s);
    for (Link& link : links_.all()) {
      if (link.loan && guard("workers_commands_are_watched")) hear_from_worker(link);
      if (link.usable) inspect(link);
      // The commands that bring a path up can be dropped in silence too.
      auto& [session, since] = coming_up[link.index];
      if (link.usable || session != link.session || !link.path->is_connected()) {
        session = link.session, since = links_.tick();
      } else if (links_.tick() - since > 2 * failover_ticks_ + patience_used) {
        ++patience_used;
        link.path->disconnect();
      } else {
        // Its notice tells a dropped command from a slow one.
        tasks_.spawn(probe(link));
      }
    }
    auto is_well = [](const Link& link) { return link.usable || !link.is_wanted; };
    if (std::ranges::all_of(links_.all(), is_well)) patience_used = 0;
    links_.advance_tick();
  }
}

void StallWatch::hear_from_worker(Link& link) {
  const SessionLoan::Report report = link.loan->report();
  link.workers_oldest_tick = report.oldest_tick;
  if (!report.has_answered) return;
  link.answered_at_tick = links_.tick();
  link.silent_ticks = 0;
}

uint64_t StallWatch::age_of_oldest_command(Link& link) const {
  std::erase_if(link.outstanding_by_tick, [](const auto& entry) { return entry.second == 0; });
  // One from before the login has ended, and only a worker that is held up has yet to say so.
  const auto cores = link.outstanding_by_tick.lower_bound(link.logged_in_at_tick);
  uint64_t oldest = cores == link.outstanding_by_tick.end() ? links_.tick() : cores->first;
  if (link.workers_oldest_tick >= link.logged_in_at_tick) {
    oldest = std::min(oldest, *link.workers_oldest_tick);
  }
  return links_.tick() - oldest;
}

void StallWatch::drop_holders_of_older_than(Duration age) {
  for (Link& link : links_.all()) {
    if (link.usable && link.path->can_end_commands() && age_of_oldest_command(link) * 1s >= age) {
      links_.drop(link, link.session, "a takeover is waiting for a command that does not end");
    }
  }
}

void StallWatch::set_grace(Duration grace) {
  ping_patience_ticks_ = std::max(uint32_t(grace / 3 / 1s), least_ping_patience_ticks);
}

void StallWatch::note_heartbeat(Link& link, Instant sent) {
  heartbeat_answered_ = runtime_.now();
  heartbeat_lag_ = heartbeat_answered_ - sent;
  links_.window_of(link).note_heartbeat(heartbeat_lag_, heartbeat_answered_);
}

// A stalled LUN still answers pings. A new login would not help there, and would end its commands.
bool StallWatch::is_stuck(Link& link, bool is_silent) {
  Pings& pings = pings_[link.index];
  if (links_.tick() > pings.replaced_at_tick + ticks_to_forgive) pings.replacements = 0;
  pings.unanswered = is_silent && !link.path->ping() ? pings.unanswered + 1 : 0;
  if (pings.unanswered < ping_patience_ticks_ << pings.replacements) return false;
  pings = {0, std::min(pings.replacements + 1, max_doublings), links_.tick()};
  return true;
}

void StallWatch::inspect(Link& link) {
  if (!link.path->is_connected()) return links_.drop(link, link.session, "the connection was lost");

  const uint64_t oldest = age_of_oldest_command(link);
  bool quiet = link.answered_at_tick != links_.tick();
  if (oldest > 0 && quiet) ++link.silent_ticks;

  auto answers = [&](const Link& other) {
    return other.usable && other.silent_ticks == 0 && other.answered_at_tick + 1 >= links_.tick();
  };
  if (link.silent_ticks >= failover_ticks_ && std::ranges::any_of(links_.all(), answers)) {
    reached("silent_path_dropped");
    link.has_failed = true;
    return links_.drop(link, link.session, "it does not answer, and another path does");
  }
  if (is_stuck(link, oldest > 0 && quiet) && guard("stuck_connection_is_replaced")) {
    return links_.drop(link, link.session, "its connection answers no ping");
  }
  // An array that keeps only one notice may have dropped the one that told of an abort.
  if (oldest > 1 && link.noticed_at_tick >= links_.tick() - oldest &&
      guard("notice_may_hide_another")) {
    return links_.drop(link, link.session, "a command is overdue since the array had news");
  }
  if (oldest >= patience_ticks_) {
    // It may be a slow command and not a forgotten one, so the next gets longer.
    patience_ticks_ = std::min(2 * patience_ticks_, max_patience_ticks);
    return links_.drop(link, link.session, "the array has forgotten a command");
  }
  // An array may end commands in silence, and say so only in reply to the next one.
  bool overdue = oldest > 0 && guard("overdue_commands_prompt_a_probe");
  if (overdue || (quiet && links_.count() > 1)) tasks_.spawn(probe(link));
}

Task<> StallWatch::probe(Link& link) {
  const LoginNumber session = link.session;
  const bool had_key = link.usable && link.is_established();
  const Instant sent = runtime_.now();
  const Reply reply = co_await links_.execute(link, scsi::test_unit_ready());
  // Heartbeats avoid a path that has slow commands. A probe speaks for it, but not for the disks.
  if (const Instant now = runtime_.now();
      reply.outcome == Outcome::good &&
      now - heartbeat_answered_ < WindowRule::heartbeat_is_news_for) {
    links_.window_of(link).note_heartbeat(std::max(now - sent, heartbeat_lag_), now);
  }
  // An array may put the conflict ahead of its news that our commands were aborted.
  if (had_key && reply.outcome == Outcome::reservation_conflict &&
      guard("conflict_to_a_probe_counts")) {
    links_.drop(link, session, "the array refuses its key");
  } else if (!had_key && link.usable && reply.outcome == Outcome::reservation_conflict &&
             age_of_oldest_command(link) >= keyless_patience_ticks_) {
    // With no key a conflict is to be expected, so only the wait is a sign of that.
    keyless_patience_ticks_ = std::min(2 * keyless_patience_ticks_, max_patience_ticks);
    links_.drop(link, session, "a command is overdue, and a conflict may hide its abort");
  }
}

}  // namespace atsfs
