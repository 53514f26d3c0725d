// How a PathSet notices that a path has failed, ends its commands, and brings it back.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "device/paths/path_set.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration first_retry = 20ms, slowest_retry = 500ms;
// A login is the gentler way to end a session, so it gets this long before a preemption is tried.
constexpr Duration login_head_start = 500ms;
constexpr uint64_t max_patience_ticks = 3600;

}  // namespace

Task<> PathSet::keep_usable(Link& link) {
  Duration pause = first_retry;
  while (!ended_) {
    if (link.usable) {
      co_await changed_.wait();
      continue;
    }
    Session before = link.session;
    Status status = co_await bring_up(link);
    if (ended_) break;
    if (status && key_ && !link.established) continue;  // the key came while it was coming up

    bool news =
        link.last_attempt || status || status.error().code != link.last_attempt.error().code;
    link.last_attempt = status;
    ++link.attempts;
    changed_.notify_all();
    if (status) {
      if (opened_ && link.session != before) spdlog::info("path {} is up", link.path->name());
      link.usable = true;
      link.silent_ticks = 0;
      pause = first_retry;
      disturbed_();
    } else {
      if (registered_ && news) {
        spdlog::warn("path {} stays down: {}", link.path->name(), status.error().message);
      }
      link.path->disconnect();
      co_await ending_.wait_for(pause);
      pause = std::min(2 * pause, slowest_retry);
    }
  }
}

Task<Status> PathSet::bring_up(Link& link) {
  if (!link.path->is_connected()) CO_TRY(co_await log_in(link));
  if (key_) CO_TRY(co_await establish(link));
  // After the registration, since a reservation hides the cache mode from strangers.
  CO_ASSIGN(LunTraits traits, co_await read_traits(runtime_, *link.path));
  adopt(traits);
  co_return ok();
}

Task<Status> PathSet::log_in(Link& link) {
  CO_TRY(co_await link.path->connect());
  link.dead_through = link.session;
  ++link.session;
  changed_.notify_all();

  // An inquiry uses up no notice, so a stalled array is met here, where it leaves no doubt.
  if (power_news_.is_wanted()) CO_TRY(co_await read_identity(runtime_, *link.path));
  const Reply reply = co_await hear_notices(link);
  if (scsi::remedy_for(reply) != scsi::Remedy::none) {
    co_return scsi::to_status(reply, "use the LUN");
  }
  link.heard = link.session;

  CO_ASSIGN(LunIdentity identity, co_await read_identity(runtime_, *link.path));
  if (!identity_) identity_ = identity;
  if (identity != *identity_ && guard("paths_lead_to_one_lun")) {
    co_return fail(Code::invalid, "it leads to {}, and not to {}; give only paths to one LUN",
                   identity.description, identity_->description);
  }
  co_return ok();
}

Task<Reply> PathSet::hear_notices(Link& link) {
  constexpr int max_notices = 32;
  power_news_.begin_listening();
  if (link.path->may_have_missed_a_notice()) suspect_power_on();
  Reply reply;
  bool told = false;
  for (int notices = 0; notices < max_notices; ++notices) {
    reply = co_await link.path->execute(scsi::test_unit_ready());
    if (scsi::is_power_on_notice(reply) || reply.outcome == Outcome::lost) suspect_power_on();
    told |= scsi::tells_of_last_session(reply);
    if (scsi::is_unit_attention(reply)) continue;
    // A busy array keeps its notice, and would give it to a command that takes no note of it.
    if (scsi::remedy_for(reply) != scsi::Remedy::retry) break;
    co_await ending_.wait_for(notices * 1ms);
  }
  if (scsi::remedy_for(reply) == scsi::Remedy::none) power_news_.note_login(told);
  power_news_.end_listening();
  co_return reply;
}

void PathSet::suspect_power_on() {
  power_news_.note_bad();
  info_.cache_may_have_been_lost = info_.volatile_cache && power_news_.came_before_first_flush();
  if (!ended_) disturbed_();
}

void PathSet::adopt(LunTraits traits) {
  if (traits.sectors == 0) traits.sectors = traits_.sectors;
  // A cache that has been seen once may hold our writes still.
  if (!traits.write_cache || traits_.write_cache == true) traits.write_cache = traits_.write_cache;
  traits.write_same = traits_.write_same;
  for (const Link& link : links_) {
    traits.max_transfer_sectors =
        std::min(traits.max_transfer_sectors, link.path->max_transfer_bytes() / sector_bytes);
  }
  traits_ = traits;

  info_.sectors = traits_.sectors;
  info_.volatile_cache = traits_.write_cache.value_or(true);
  info_.zeroing_unmaps = traits_.unmap_zeros || traits_.write_same_unmaps;
  info_.description = identity_->description;
  info_.cache_may_have_been_lost = info_.volatile_cache && power_news_.came_before_first_flush();
}

// Time is counted in ticks, so that a pause of this process is not held against a path.
Task<> PathSet::watch() {
  uint64_t patience_used = 0;
  std::vector<std::pair<Session, uint64_t>> coming_up(links_.size());
  while (!ended_) {
    co_await ending_.wait_for(1s);
    for (Link& link : links_) {
      if (link.usable) inspect(link);
      // The commands that bring a path up can be dropped in silence too.
      auto& [session, since] = coming_up[link.index];
      if (link.usable || session != link.session || !link.path->is_connected()) {
        session = link.session, since = tick_;
      } else if (tick_ - since > 2 * failover_ticks_ + patience_used) {
        ++patience_used;
        link.path->disconnect();
      } else {
        // Its notice tells a dropped command from a slow one.
        const bool may_hear_news = power_news_.is_wanted() && link.heard != link.session;
        tasks_.spawn(may_hear_news ? probe_new_session(link) : probe(link));
      }
    }
    if (std::ranges::all_of(links_, &Link::usable)) patience_used = 0;
    ++tick_;
  }
}

void PathSet::inspect(Link& link) {
  if (!link.path->is_connected()) return drop(link, link.session, "the connection was lost");

  std::erase_if(link.outstanding_by_tick, [](const auto& entry) { return entry.second == 0; });
  uint64_t oldest = link.outstanding == 0 ? 0 : tick_ - link.outstanding_by_tick.begin()->first;
  bool quiet = link.answered_at_tick != tick_;
  if (oldest > 0 && quiet) ++link.silent_ticks;

  auto answers = [&](const Link& other) {
    return other.usable && other.silent_ticks == 0 && other.answered_at_tick + 1 >= tick_;
  };
  if (link.silent_ticks >= failover_ticks_ && std::ranges::any_of(links_, answers)) {
    reached("silent_path_dropped");
    return drop(link, link.session, "it does not answer, and another path does");
  }
  if (oldest >= patience_ticks_) {
    // It may be a slow command and not a forgotten one, so the next gets longer.
    patience_ticks_ = std::min(2 * patience_ticks_, max_patience_ticks);
    return drop(link, link.session, "the array has forgotten a command");
  }
  // An array may end commands in silence, and say so only in reply to the next one.
  bool overdue = oldest > 0 && guard("overdue_commands_prompt_a_probe");
  if (overdue || (quiet && links_.size() > 1)) tasks_.spawn(probe(link));
}

Task<> PathSet::probe(Link& link) { co_await execute(link, scsi::test_unit_ready()); }

// It may be the one to hear of a power loss, so it takes the same care as log_in().
Task<> PathSet::probe_new_session(Link& link) {
  const Session session = link.session;
  Reply reply = co_await execute(link, scsi::inquiry());
  if (reply.outcome == Outcome::lost || link.session != session || link.heard == session) co_return;
  power_news_.begin_listening();
  reply = co_await execute(link, scsi::test_unit_ready());
  if (reply.outcome == Outcome::lost) suspect_power_on();
  power_news_.end_listening();
}

Task<> PathSet::wait_until_dead(Link& link, Session session) {
  if (link.burying < session && links_.size() > 1) {
    link.burying = session;
    tasks_.spawn(bury(link, session));
  }
  while (!ended_ && link.dead_through < session) co_await changed_.wait();
}

// Ends a session from another path, unless its own path logs in again first.
Task<> PathSet::bury(Link& link, Session session) {
  auto settled = [&] { return ended_ || link.dead_through >= session; };
  Instant deadline = runtime_.now() + login_head_start;
  uint64_t attempts = link.attempts;
  while (!settled() && link.attempts == attempts && runtime_.now() < deadline) {
    co_await changed_.wait_for(deadline - runtime_.now());
  }
  while (!settled()) {
    // Without a reservation, losing its key would not stop a command that is still on its way.
    Link* helper = key_ && reservation_seen_ ? choose() : nullptr;
    if (!helper) {
      co_await changed_.wait();
    } else if (co_await preempt_own_path(link, session, *helper)) {
      reached("own_path_preempted");
      link.dead_through = std::max(link.dead_through, session);
      changed_.notify_all();
    } else if (!settled()) {
      co_await ending_.wait_for(slowest_retry);
    }
  }
}

Task<bool> PathSet::preempt_own_path(Link& link, Session session, Link& helper) {
  uint64_t key = key_of(link);
  ++link.preemptions_in_doubt;
  Reply reply = co_await execute(
      helper,
      scsi::reservation_out(scsi::ReservationAction::preempt_and_abort, key_of(helper), key));
  if (reply.outcome == Outcome::good) {
    // If the path has come back meanwhile, it has yet to find out which came first.
    if (link.session == session) {
      --link.preemptions_in_doubt;
      link.established = false;
    }
    Status status = co_await finish_preemption();
    co_return status.has_value();
  }
  if (reply.outcome != Outcome::reservation_conflict) co_return false;

  --link.preemptions_in_doubt;
  auto present = co_await read_keys();
  if (!present || link.session != session || std::ranges::count(*present, key) > 0) co_return false;
  // An earlier try removed the key and its reply was lost, so its abort may still be running.
  reached("own_path_reset");
  Status status = co_await reset();
  co_return status.has_value();
}

}  // namespace atsfs
