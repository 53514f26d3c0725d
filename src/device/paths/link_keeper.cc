#include "device/paths/link_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

constexpr Duration open_limit = 10s;
constexpr Duration first_retry = 20ms, slowest_retry = 500ms;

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

Task<Status> LinkKeeper::wait_until_open() {
  const Instant start = runtime_.now();
  for (bool has_told = false; !links_.choose();) {
    const auto crowded_out = std::ranges::find_if(links_.of_core(), &Link::lacks_a_place);
    const bool awaits_a_place = crowded_out != links_.of_core().end();
    const Instant deadline = start + (awaits_a_place ? wait_for_a_place : open_limit);
    if (runtime_.now() >= deadline) break;
    if (!awaits_a_place && std::ranges::none_of(links_.of_core(), may_yet_open)) break;
    if (awaits_a_place && !std::exchange(has_told, true)) tell_of_wait_for_a_place(*crowded_out);
    co_await links_.changed().wait_for(deadline - runtime_.now());
  }
  if (!links_.choose()) co_return fail(path_error(links_.all().front()));
  co_await links_.wait_for_stragglers(std::vector<uint64_t>(links_.count()));
  for (const Link& link : links_.of_core()) {
    if (is_unfit(link)) co_return fail(path_error(link));
    if (!link.usable) spdlog::warn("going on without {}", path_error(link).message);
  }
  opened_ = true;
  co_return ok();
}

Task<> LinkKeeper::keep_usable(Link& link) {
  Duration pause = first_retry;
  while (!links_.have_ended()) {
    if (link.usable || !link.is_wanted) {
      co_await links_.changed().wait();
      continue;
    }
    Session before = link.session;
    const bool was_keyed = link.is_established();
    link.is_coming_up = true;
    Status status = co_await bring_up(link);
    if (status) status = co_await check_landmark(link);
    bool may_hide_a_loss = true;
    if (status && link.remote && lun_.info().volatile_cache &&
        guard("workers_login_disturbs_nothing")) {
      may_hide_a_loss = !co_await is_cache_vouched_for();
      if (!link.path->is_connected()) status = fail(Code::not_ready, "the connection was lost");
    }
    link.is_coming_up = false;
    links_.changed().notify_all();
    if (links_.have_ended()) break;
    if (status && registration_.key() && !link.is_established())
      continue;  // the key came meanwhile

    bool news =
        link.last_attempt || status || status.error().code != link.last_attempt.error().code;
    link.last_attempt = status;
    ++link.attempts;
    // WorkerSessions speaks for a worker's that is just beginning.
    const bool is_worth_a_line = opened_ && (!link.remote || was_keyed);
    if (status) {
      if (is_worth_a_line && link.session != before)
        spdlog::info("path {} is up", link.path->name());
      pause = first_retry;
      links_.put_to_use(link, may_hide_a_loss);
    } else {
      if (is_worth_a_line && news && (registration_.is_complete() || !registration_.key())) {
        spdlog::warn("path {} stays down: {}", link.path->name(), status.error().message);
      }
      link.path->disconnect();
      co_await links_.pause(pause);
      pause = std::min(2 * pause, slowest_retry);
    }
  }
}

// A new session cannot tell whether the array lost its cache before the login. One of the core's
// can, and asking is far cheaper than sending every unflushed write again while all I/O waits.
Task<bool> LinkKeeper::is_cache_vouched_for() {
  if (!guard("new_session_needs_word_of_the_cache")) co_return true;
  Link* const witness = links_.choose();
  if (!witness) co_return false;
  const Reply reply = co_await links_.execute(*witness, scsi::test_unit_ready());
  co_return reply.outcome == Outcome::good;
}

Task<Status> LinkKeeper::bring_up(Link& link) {
  if (!link.path->is_connected()) CO_TRY(co_await log_in(link));
  if (registration_.key()) CO_TRY(co_await registration_.establish(link));
  // After the registration, since a reservation hides the cache mode from strangers.
  CO_ASSIGN(LunTraits traits, co_await read_traits(runtime_, *link.path));
  for (const Link& other : links_.all()) {
    traits.max_transfer_sectors =
        std::min(traits.max_transfer_sectors, other.path->max_transfer_bytes() / sector_bytes);
  }
  lun_.adopt(traits);
  co_return co_await end_old_sessions(link);
}

// Last, since only a path that has its key can read, and only sectors of a known size.
Task<Status> LinkKeeper::end_old_sessions(Link& link) {
  const Status outlasted = co_await outlast_old_sessions(runtime_, *link.path);
  if (!failed_with(outlasted, Code::denied)) CO_TRY(outlasted);
  // A stranger to the reservation has sent no change that it could be waiting for.
  if (!outlasted && link.is_established()) co_return registration_.note_key_useless(link);
  link.dead_through = std::max(link.dead_through, Session{link.session.value - 1});
  registration_.note_old_sessions_dead(link);
  co_return ok();
}

Task<Status> LinkKeeper::log_in(Link& link) {
  CO_TRY(co_await link.path->connect());
  if (!guard("login_proves_nothing")) link.dead_through = link.session;
  ++link.session;
  links_.changed().notify_all();

  const Reply reply = co_await hear_notices(link);
  if (scsi::remedy_for(reply) != scsi::Remedy::none) {
    co_return scsi::to_status(reply, "use the LUN");
  }

  CO_ASSIGN(LunIdentity identity, co_await read_identity(runtime_, *link.path));
  co_return lun_.check_identity(identity);
}

Task<Status> LinkKeeper::check_landmark(Link& link) {
  const std::optional<Landmark> landmark = lun_.landmark();  // as it was before the read
  if (!landmark) co_return ok();
  SectorBytes bytes{};
  const iovec into = as_iovec(bytes);
  const Reply reply =
      co_await execute_patiently(runtime_, *link.path, scsi::read(landmark->sector, {&into, 1}));
  if (scsi::remedy_for(reply) != scsi::Remedy::none)
    co_return scsi::to_status(reply, "use the LUN");
  // One bad sector must not keep every path down.
  if (reply.outcome == Outcome::good && landmark->has_gone_back(bytes)) {
    links_.end(std::string(lun_has_gone_back));
  }
  co_return links_.check_not_ended();
}

Task<Reply> LinkKeeper::hear_notices(Link& link) {
  constexpr int max_notices = 32;
  Reply reply;
  for (int notices = 0; notices < max_notices; ++notices) {
    reply = co_await link.path->execute(scsi::test_unit_ready());
    // An array may keep its notices behind a conflict, but no reservation refuses this command.
    if (reply.outcome == Outcome::reservation_conflict) {
      reply = co_await link.path->execute(scsi::read_reservation());
    }
    // Many arrays greet every new initiator so. For a worker's, the core's sessions are asked.
    if (scsi::is_power_on_notice(reply) && !link.remote) links_.suspect_lost_cache();
    if (scsi::is_unit_attention(reply)) continue;
    if (scsi::remedy_for(reply) != scsi::Remedy::retry) break;
    co_await links_.pause(notices * 1ms);
  }
  co_return reply;
}

}  // namespace atsfs
