#include "device/paths/path_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration open_limit = 10s;
constexpr Duration straggler_limit = 1s;
constexpr uint32_t max_failed_attempts = 64;

Duration backoff(uint32_t attempt) { return 100us * (1 << std::min(attempt, 10u)); }

// The path works, and the LUN behind it is the wrong one or of no use.
bool is_unfit(const Link& link) {
  return failed_with(link.last_attempt, Code::unsupported) ||
         failed_with(link.last_attempt, Code::invalid);
}

// A path that logged in and was then cut off, as the end of a stall can do, gets another try.
bool may_yet_open(const Link& link) {
  return link.attempts == 0 ||
         (link.session != Session{} && failed_with(link.last_attempt, Code::not_ready));
}

Error path_error(const Link& link) {
  Error error = link.last_attempt
                    ? Error{Code::not_ready, "the array does not answer; try again when it does"}
                    : link.last_attempt.error();
  return {error.code, fmt::format("{}: {}", link.path->name(), error.message)};
}

}  // namespace

PathSet::PathSet(Runtime& runtime, std::vector<std::unique_ptr<Path>> paths,
                 Duration failover_after, std::function<void()> disturbed, PowerNews power_news)
    : runtime_(runtime),
      failover_ticks_(uint32_t(std::max<int64_t>(failover_after / 1s, 1))),
      disturbed_(std::move(disturbed)),
      power_news_(std::move(power_news)),
      changed_(runtime),
      ending_(runtime),
      tasks_(runtime) {
  for (auto& path : paths) {
    if (path->shares_its_session()) power_news_.note_shared_session();
    links_.emplace_back(std::move(path), links_.size());
  }
}

Task<Status> PathSet::open() {
  for (Link& link : links_) tasks_.spawn(keep_usable(link));
  tasks_.spawn(watch());

  Instant deadline = runtime_.now() + open_limit;
  while (!choose() && std::ranges::any_of(links_, may_yet_open) && runtime_.now() < deadline) {
    co_await changed_.wait_for(deadline - runtime_.now());
  }
  if (!choose()) co_return fail(path_error(links_.front()));
  co_await wait_for_stragglers(std::vector<uint64_t>(links_.size()));
  for (const Link& link : links_) {
    if (is_unfit(link)) co_return fail(path_error(link));
    if (!link.usable) spdlog::warn("going on without {}", path_error(link).message);
  }
  opened_ = true;
  co_return ok();
}

Task<> PathSet::wait_for_stragglers(std::vector<uint64_t> attempts_before) {
  Instant deadline = runtime_.now() + straggler_limit;
  auto straggles = [&](const Link& link) { return link.attempts == attempts_before[link.index]; };
  while (!ended_ && std::ranges::any_of(links_, straggles) && runtime_.now() < deadline) {
    co_await changed_.wait_for(deadline - runtime_.now());
  }
}

void PathSet::end(std::string reason) {
  if (ended_) return;
  ended_ = Error{Code::fenced, std::move(reason)};
  for (Link& link : links_) {
    link.usable = false;
    link.path->retire();
  }
  changed_.notify_all();
  ending_.notify_all();
}

Status PathSet::check_not_ended() const { return ended_ ? fail(*ended_) : ok(); }

Task<> PathSet::join() { (void)co_await tasks_.join(); }

std::vector<PathState> PathSet::states() const {
  std::vector<PathState> states;
  states.reserve(links_.size());
  for (const Link& link : links_) {
    states.push_back({link.path->name(), link.usable && link.path->is_connected()});
  }
  return states;
}

// The least loaded of the paths that answer; equals take turns.
Link* PathSet::choose() {
  auto load = [](const Link& link) { return std::pair(link.silent_ticks, link.outstanding); };
  Link* best = nullptr;
  for (size_t i = 0; i < links_.size(); ++i) {
    Link& link = links_[(next_link_ + i) % links_.size()];
    if (link.usable && link.holds == 0 && (!best || load(link) < load(*best))) best = &link;
  }
  if (best) next_link_ = best->index + 1;
  return best;
}

Task<Result<Link*>> PathSet::wait_for_usable_link() {
  for (;;) {
    CO_TRY(check_not_ended());
    if (Link* link = choose()) co_return link;
    co_await changed_.wait();
  }
}

Task<Reply> PathSet::execute(Link& link, const Command& command) {
  Session session = link.session;
  uint32_t& outstanding_in_tick = link.outstanding_by_tick[tick_];
  ++outstanding_in_tick, ++link.outstanding;
  Reply reply = co_await link.path->execute(command);
  --outstanding_in_tick, --link.outstanding;

  if (reply.outcome == Outcome::lost) {
    drop(link, session, "the connection was lost");
    co_return reply;
  }
  link.answered_at_tick = tick_;
  link.silent_ticks = 0;
  if (scsi::is_power_on_notice(reply)) suspect_power_on();
  info_.resets_noticed += scsi::is_reset_notice(reply);
  if (link.resets > 0 && scsi::is_reset_notice(reply)) {
    // Logging in now would lose the reset's reply, and a slow reset would be sent for ever.
    link.notice_deferred = true;
  } else if (scsi::remedy_for(reply) == scsi::Remedy::reconnect) {
    // A reset or a preemption may have ended other commands in silence. A login ends the doubt.
    reached("path_met_notice");
    drop(link, session, scsi::to_status(reply, "use it").error().message);
  }
  if (info_.volatile_cache && link.path->may_have_missed_a_notice()) suspect_power_on();
  co_return reply;
}

void PathSet::drop(Link& link, Session session, std::string_view why) {
  bool logging_in = !link.usable && !link.path->is_connected();
  if (link.session != session || logging_in) return;
  link.path->disconnect();
  if (!std::exchange(link.usable, false)) return;
  spdlog::warn("path {} is down: {}", link.path->name(), why);
  disturbed_();
  changed_.notify_all();
}

void PathSet::hold_changes_after(Instant time) {
  changes_held_after_ = time;
  changed_.notify_all();
}

bool PathSet::must_hold(const Command& command, Lane lane) const {
  return changes_held_after_ && lane != Lane::control && scsi::changes_state(command) &&
         runtime_.now() > *changes_held_after_;
}

Task<Result<Reply>> PathSet::send(const Command& command, Lane lane) {
  uint32_t failures = 0;
  for (uint32_t attempt = 0;; ++attempt) {
    Link* link = nullptr;
    while (must_hold(command, lane) || !(link = choose())) {
      CO_TRY(check_not_ended());
      co_await changed_.wait();
    }
    Session session = link->session;
    bool reservation_out = scsi::is_reservation_out(command);
    if (reservation_out) scsi::set_own_key(command, key_of(*link));
    bool had_key = link->established;

    Reply reply = co_await execute(*link, command);
    CO_TRY(check_not_ended());
    // To PERSISTENT RESERVE OUT, a conflict may also mean that the other key is missing.
    if (reply.outcome == Outcome::reservation_conflict && had_key && !reservation_out) {
      if (link->session == session) note_key_missing(*link);
      continue;
    }
    scsi::Remedy remedy = scsi::remedy_for(reply);
    if (remedy == scsi::Remedy::none) co_return reply;
    if (remedy == scsi::Remedy::retry) {
      // A busy array is a stall, but one that keeps failing a command has given its answer.
      failures += reply.outcome == Outcome::check_condition;
      if (failures == max_failed_attempts) co_return reply;
      co_await ending_.wait_for(backoff(attempt));
    } else if (reply.outcome == Outcome::lost && scsi::changes_state(command)) {
      reached("command_lost");
      if (guard("resend_waits_for_old_copy")) co_await wait_until_dead(*link, session);
    }
  }
}

// A reset ends its own path's commands in silence, and we cannot send them again until it has
// returned. A heartbeat among them would wait for the slowest abort in the array.
Task<> PathSet::let_commands_end(Link& link) {
  constexpr int max_waits = 200;
  ++link.holds;
  for (int waits = 0; waits < max_waits && link.outstanding > 0 && !ended_; ++waits) {
    co_await ending_.wait_for(1ms);
  }
  --link.holds;
  changed_.notify_all();
}

// Each reset disturbs every host, and the takeovers after a crash of all hosts each want one.
Task<Status> PathSet::reset() {
  const uint64_t needed = resets_begun_ + 1;
  auto turn = co_await resetting_.acquire();
  if (last_good_reset_ >= needed) co_return check_not_ended();
  const uint64_t number = ++resets_begun_;
  CO_TRY(co_await send_reset());
  last_good_reset_ = number;
  co_return ok();
}

Task<Status> PathSet::send_reset() {
  for (;;) {
    CO_ASSIGN(Link * link, co_await wait_for_usable_link());
    Session session = link->session;
    ++link->resets;
    co_await let_commands_end(*link);
    Reply reply = co_await link->path->reset_unit();
    CO_TRY(check_not_ended());
    ++info_.resets_noticed;
    if (--link->resets == 0 && std::exchange(link->notice_deferred, false)) {
      drop(*link, session, "this host has reset the LUN");
    }
    if (reply.outcome != Outcome::lost) co_return scsi::to_status(reply, "reset the LUN");
    drop(*link, session, "the connection was lost");
  }
}

}  // namespace atsfs
