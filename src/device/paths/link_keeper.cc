#include "device/paths/link_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "device/paths/port_watch.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

constexpr Duration open_limit = 10s;
constexpr Duration wait_for_aborted_commands = 200ms;
constexpr Duration first_retry = 20ms, slowest_retry = 500ms;
constexpr Duration slowest_retry_of_new_extra = 1min, longest_rest = 20s;
// An array may refuse a session by hanging up, or by silence, while its port serves another.
constexpr uint32_t snubs_for_a_refusal = 10;

// The path works, and the LUN behind it is the wrong one or of no use.
bool is_unfit(const Link& link) {
  return failed_with(link.last_attempt(), Code::unsupported) ||
         failed_with(link.last_attempt(), Code::invalid);
}

// A path that logged in and was then cut off, as the end of a stall can do, gets another try.
bool may_yet_open(const Link& link) {
  return (link.is_wanted() && link.attempts() == 0) ||
         (link.session() != LoginNumber{} && failed_with(link.last_attempt(), Code::not_ready));
}

bool is_refused_for_good(const Link& link, bool is_new_extra, uint32_t snubs) {
  return is_new_extra && (link.was_refused() || snubs == snubs_for_a_refusal) &&
         guard("refused_session_is_done_without");
}

// Logins begin at 0, 5, 25, 85 and 105 s: one is fresh between a stall of 90 s and the stale
// window.
Duration next_patience(Duration last) {
  const bool was_the_longest =
      last == limit_of_a_queued_login && guard("long_login_is_followed_by_a_short_one");
  return std::min(4 * (was_the_longest ? login_limit : last), limit_of_a_queued_login);
}

// Whether a login that has just succeeded was one of the fresh ones before the stale window's end.
bool has_overtaken_older_logins(const Links& links, const Link& link, Instant began) {
  const std::optional<Instant> end = links.end_of_stale_window();
  return end && *end - login_limit <= began && began < *end && !links.is_extra(link) &&
         link.login_patience > login_limit && guard("fresh_login_ends_older_ones");
}

// One of them may have lost a heartbeat, which is sent again only after its next login.
void end_logins_of_extra_sessions(Links& links, const Link& path) {
  for (Link& extra : links.extra()) {
    if (links.path_of(extra) == path.index() && extra.state() == Link::State::coming_up &&
        !extra.path().is_connected())
      extra.path().disconnect();
  }
}

Status check_active(const Link& link) {
  if (is_active(link.port.state)) return ok();
  return fail(Code::not_ready, "the array's port is {}", name_of(link.port.state));
}

Error path_error(const Link& link) {
  Error error = link.last_attempt()
                    ? Error{Code::not_ready, "the array does not answer; try again when it does"}
                    : link.last_attempt().error();
  return {error.code, fmt::format("{}: {}", link.path().name(), error.message), error.cause};
}

}  // namespace

Task<Status> LinkKeeper::wait_until_open() {
  const Instant deadline = runtime_.now() + open_limit;
  while (!links_.choose() && runtime_.now() < deadline &&
         std::ranges::any_of(links_.all(), may_yet_open)) {
    co_await links_.changed().wait_for(deadline - runtime_.now());
  }
  if (!links_.choose()) co_return fail(path_error(links_.all().front()));
  co_await links_.wait_for_stragglers(std::vector<uint64_t>(links_.count()));
  for (const Link& link : links_.all().first(links_.paths())) {
    if (is_unfit(link)) co_return fail(path_error(link));
    if (link.is_usable() || link.is_parked()) continue;
    spdlog::warn("going on without {}", path_error(link).message);
  }
  opened_ = true;
  co_return ok();
}

Task<> LinkKeeper::keep_usable(Link& link) {
  Duration pause = first_retry;
  uint32_t snubs = 0;  // attempts in a row that failed while its path's own session worked
  while (!links_.have_ended()) {
    if (link.state() != Link::State::down) {
      co_await follow_port(runtime_, links_, link);
      continue;
    }
    LoginNumber before = link.session();
    const bool is_new_extra = links_.is_extra(link) && link.key.registrations() == 0;
    const Outset outset{links_.is_any_usable(), links_.outages(), lun_.info().resets_noticed};
    const Instant began = runtime_.now();
    const bool was_connected = link.path().is_connected();
    const bool was_reset = link.may_outlive_a_reset;
    link.begin_attempt();
    Status status = co_await bring_up(link);
    if (status) status = co_await check_rollback_mark(link);
    if (status) status = co_await look_for_a_cache(link);
    links_.changed().notify_all();
    if (!link.is_wanted()) continue;  // the host is leaving
    const bool key_came_meanwhile = status && registration_.key() && !link.key.is_established();
    if (key_came_meanwhile || links_.have_ended()) {
      link.cancel_attempt();
      continue;
    }
    if (status) {
      if (opened_ && (link.session() != before || was_reset) && !is_new_extra)
        spdlog::info("path {} is up", link.path().name());
      pause = first_retry;
      links_.put_to_use(link);
      continue;
    }

    const bool is_news = !failed_with(link.last_attempt(), status.error().code);
    const Duration took = runtime_.now() - began;
    const bool could_not_log_in = !was_connected && link.session() == before;
    link.fail_attempt(status.error());
    if (link.trial == Link::Trial::failed) {
      spdlog::warn("path {} is turned away. By what it shows, {}", link.path().name(),
                   status.error().message);
      link.turn_away();
      continue;
    }
    if (is_to_blame(outset)) link.blame();
    links_.changed().notify_all();
    const bool was_parked = link.is_parked();
    while (link.is_parked() && !links_.have_ended()) {
      co_await follow_port(runtime_, links_, link);
      pause = first_retry;
    }
    const bool waits_for_room = link.lacks_room() && link.is_wanted() && !is_new_extra;
    if (!waits_for_room) link.path().disconnect();
    if (!link.is_wanted()) continue;
    snubs = links_.all()[links_.path_of(link)].is_answering() && !was_parked ? snubs + 1 : 0;
    if (is_refused_for_good(link, is_new_extra, snubs)) {
      do_without(link);
      continue;
    }
    if (opened_ && is_news && !was_parked && !link.is_gone() && !is_new_extra &&
        (registration_.is_complete() || !registration_.key())) {
      spdlog::warn("path {} stays down: {}", link.path().name(), status.error().message);
    }
    if (could_not_log_in) co_await give_way(link, took);
    co_await links_.pause(pause);
    pause = std::min(2 * pause, is_new_extra ? slowest_retry_of_new_extra : slowest_retry);
  }
}

// A login that was slow to fail may have had a place in the array's queue of logins, where every
// host's good paths wait too. An outage excuses the link, and so ends its rest.
Task<> LinkKeeper::give_way(Link& link, Duration took) {
  const Instant until = runtime_.now() + std::min(8 * took, longest_rest);
  // With no key to remove, only its next login ends the changes that it has lost.
  auto is_awaited = [&] {
    auto may_serve = [&](const Link& other) { return other.is_wanted() && &other != &link; };
    return (std::ranges::none_of(links_.all(), may_serve) ||
            (!registration_.key() && link.has_live_changes())) &&
           guard("awaited_path_takes_no_rest");
  };
  while (link.has_failed() && link.is_wanted() && !link.is_gone() && !links_.have_ended() &&
         runtime_.now() < until && !is_awaited() && guard("failed_path_gives_way")) {
    co_await links_.changed().wait_for(until - runtime_.now());
  }
}

// A failed attempt is held against its path only if another path worked all the while. News of a
// reset shows that too. When a port fails for all hosts, each one's reset would otherwise make all
// the others begin again.
bool LinkKeeper::is_to_blame(const Outset& outset) {
  const bool did_another_work =
      outset.outages == links_.outages() &&
      ((outset.was_another_usable && std::ranges::any_of(links_.all(), &Link::is_answering)) ||
       outset.resets != lun_.info().resets_noticed);
  return did_another_work || !guard("outage_is_no_failure_of_a_path");
}

void LinkKeeper::do_without(Link& link) {
  ATSFS_ASSERT(links_.is_extra(link));
  reached("extra_session_refused");
  link.give_up();
  spdlog::warn("going on without an extra session, which costs busy guests only speed: {}",
               path_error(link).message);
}

// An array may end commands in silence, and then only a login ends the doubt about them.
Task<bool> LinkKeeper::outlive_reset(Link& link) {
  constexpr Duration step = 2ms;
  for (Duration waited{};
       waited < wait_for_aborted_commands && !link.is_idle() && link.path().is_connected();
       waited += step) {
    co_await links_.pause(step);
  }
  link.may_outlive_a_reset = false;
  if (!link.is_idle() && guard("unanswered_command_needs_a_login")) link.path().disconnect();
  co_return link.path().is_connected();
}

Task<Status> LinkKeeper::bring_up(Link& link) {
  bool is_kept = false;
  if (link.may_outlive_a_reset) is_kept = co_await outlive_reset(link);
  // The identity may already belong to the next incarnation, whose session a login would end.
  if (guard("ended_link_does_not_log_in")) CO_TRY(links_.check_not_ended());
  const bool is_new = !link.path().is_connected();
  if (is_new) CO_TRY(co_await log_in(link));
  if (is_new || is_kept) CO_TRY(co_await greet(link));
  if (registration_.key()) CO_TRY(co_await registration_.establish(link, is_kept && !is_new));
  // Nothing is to be learnt from a copy.
  if (link.trial == Link::Trial::pending) CO_TRY(co_await check_rollback_mark(link));
  // After the registration, since a reservation hides the cache mode from strangers.
  CO_ASSIGN(LunTraits traits, co_await read_traits(runtime_, link.path()));
  traits.max_transfer_sectors =
      std::min(traits.max_transfer_sectors, links_.max_transfer_bytes() / sector_bytes);
  lun_.adopt(traits);
  co_return co_await end_old_sessions(link);
}

// Last, since only a path that has its key can read, and only sectors of a known size.
Task<Status> LinkKeeper::end_old_sessions(Link& link) {
  const Status outlasted = co_await outlast_old_sessions(runtime_, link.path());
  if (!failed_with(outlasted, Code::denied)) CO_TRY(outlasted);
  // A stranger to the reservation has sent no change that it could be waiting for.
  if (!outlasted && link.key.is_established()) {
    co_return co_await registration_.note_key_useless(link);
  }
  link.note_dead_through({link.session().value - 1});
  registration_.note_old_sessions_dead(link);
  co_return ok();
}

// A host with no path begins fresh logins 5 s, 2.5 s and 1.25 s before it would be taken over.
Duration LinkKeeper::patience_within_the_window(Duration patience) const {
  constexpr Duration shortest = 1s;
  const std::optional<Instant> end = links_.end_of_stale_window();
  if (!end || links_.is_any_usable() || patience == login_limit) return patience;
  const Duration left = *end - runtime_.now();
  const Duration until_the_next = std::max(left - login_limit, left / 2);
  const bool is_too_long = shortest <= until_the_next && until_the_next < patience &&
                           guard("login_is_fresh_before_the_window_ends");
  return is_too_long ? until_the_next : patience;
}

// A login that is given up may keep its place in the array's queue, where all hosts are after a
// reset or an outage. But one that the array has forgotten is only cured by the next.
Task<Status> LinkKeeper::log_in(Link& link) {
  const bool is_in_a_queue = link.follows_a_reset() && guard("login_keeps_its_place");
  // The login may be only slow, so the extra sessions go on waiting while the paths begin afresh.
  const Duration limit = is_in_a_queue           ? limit_of_a_queued_login
                         : links_.is_extra(link) ? link.login_patience
                                                 : patience_within_the_window(link.login_patience);
  const Instant began = runtime_.now();
  const Status login = co_await link.path().connect_within(limit);
  if (const Duration took = runtime_.now() - began; took < limit) {
    links_.note_login_time(took);
  } else if (limit >= link.login_patience && guard("logins_patience_grows")) {
    link.login_patience = next_patience(limit);
  }
  CO_TRY(login);
  if (has_overtaken_older_logins(links_, link, began)) end_logins_of_extra_sessions(links_, link);
  link.login_patience = login_limit;
  link.note_login(links_.tick());
  links_.changed().notify_all();
  co_return ok();
}

Task<Status> LinkKeeper::greet(Link& link) {
  const Reply reply = co_await hear_notices(link);
  if (const auto state = scsi::refusing_state(reply)) {
    links_.set_port_state(link, *state);
    co_return check_active(link);
  }
  if (scsi::remedy_for(reply) != scsi::Remedy::none) {
    co_return scsi::to_status(reply, "use the LUN");
  }

  CO_ASSIGN(LunIdentity identity, co_await read_identity(runtime_, link.path()));
  CO_TRY(lun_.check_identity(identity));
  link.port.group = identity.port_group;
  if (link.port.group) {
    co_await ask_port(links_, link);
  } else {
    links_.set_port_state(link, PortState::optimised);
  }
  co_return check_active(link);
}

Task<Status> LinkKeeper::check_rollback_mark(Link& link) {
  const std::optional<RollbackMark> rollback_mark =
      lun_.rollback_mark();  // as it was before the read
  if (!rollback_mark) co_return ok();
  SectorBytes bytes{};
  const iovec into = as_iovec(bytes);
  const Reply reply = co_await execute_patiently(runtime_, link.path(),
                                                 scsi::read(rollback_mark->sector, {&into, 1}));
  if (scsi::remedy_for(reply) != scsi::Remedy::none)
    co_return scsi::to_status(reply, "use the LUN");
  // One bad sector must not keep every path down.
  bool has_gone_back = reply.outcome == Outcome::good && rollback_mark->has_gone_back(bytes);
  if (!has_gone_back && rollback_mark->lacks_a_change) {
    CO_ASSIGN(has_gone_back, co_await rollback_mark->lacks_a_change(link.path()));
  }
  if (has_gone_back) co_return links_.end_or_fail_trial(link, lun_has_gone_back());
  co_return links_.check_not_ended();
}

// Last of all, since each command that brings a path up may swallow the notice of a new cache.
Task<Status> LinkKeeper::look_for_a_cache(Link& link) {
  const bool may_have_missed_one = !lun_.info().volatile_cache && guard("cache_mode_is_read_last");
  if (!may_have_missed_one) co_return ok();
  CO_ASSIGN(const Bytes caching, co_await read_caching(runtime_, link.path()));
  if (caching.empty()) co_return ok();
  LunTraits traits = lun_.traits();
  traits.apply_caching(caching);
  lun_.adopt(traits);
  co_return ok();
}

Task<Reply> LinkKeeper::hear_notices(Link& link) {
  constexpr int max_notices = 32;
  Reply reply;
  for (int notices = 0; notices < max_notices; ++notices) {
    reply = co_await link.path().execute(scsi::test_unit_ready());
    // An array may keep its notices behind a conflict, but no reservation refuses this command.
    if (reply.outcome == Outcome::reservation_conflict) {
      reply = co_await link.path().execute(scsi::read_reservation());
    }
    if (scsi::is_power_on_notice(reply)) links_.suspect_lost_cache();
    if (scsi::is_unit_attention(reply)) continue;
    if (scsi::remedy_for(reply) != scsi::Remedy::retry) break;
    co_await links_.pause(notices * 1ms);
  }
  co_return reply;
}

}  // namespace atsfs
