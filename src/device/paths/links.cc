#include "device/paths/links.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/footprint.h"
#include "base/hooks.h"
#include "device/paths/incidents.h"
#include "device/scsi/codes.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration straggler_limit = 1s;

bool aborts_commands(const Command& command) {
  return scsi::is_reservation_out(command) &&
         command.cdb[1] == uint8_t(scsi::ReservationAction::preempt_and_abort);
}

}  // namespace

Links::Links(Runtime& runtime, Sessions sessions, KnownLun& lun, std::function<void()> came_up)
    : runtime_(runtime),
      lun_(lun),
      came_up_(std::move(came_up)),
      paths_(sessions.paths.size()),
      extras_(sessions.extra.size()) {
  ATSFS_ASSERT(paths_ > 0 && paths_ + extras_ <= max_paths);
  links_.reserve(max_paths);
  for (auto& path : sessions.paths) {
    links_.emplace_back(std::move(path), links_.size(), Link::State::down);
  }
  for (auto& path : sessions.extra) {
    links_.emplace_back(std::move(path), links_.size(), Link::State::unwanted);
  }
}

bool Links::has_room() const {
  return count() < max_paths || std::ranges::count(links_, Link::State::vacant, &Link::state) > 0;
}

Link& Links::add(std::unique_ptr<Path> path) {
  ATSFS_ASSERT(has_room() && !ended_);
  PathBits taken = 0;
  for (const Link& link : links_) {
    if (link.state() != Link::State::vacant) taken |= path_bit(link.key.number);
  }
  const size_t index =
      std::ranges::find(links_, Link::State::vacant, &Link::state) - links_.begin();
  if (index < count()) {
    links_[index].take_in(std::move(path));
  } else {
    links_.emplace_back(std::move(path), index, Link::State::down);
  }
  if (size_t& number = links_[index].key.number; taken & path_bit(number)) {
    number = std::countr_one(taken);
  }
  changed_.notify_all();
  return links_[index];
}

size_t Links::present_paths() const {
  return std::ranges::count_if(links_, [](const Link& link) { return !link.is_gone(); }) - extras_;
}

uint64_t Links::max_transfer_bytes() const {
  uint64_t most = UINT64_MAX;
  for (const Link& link : links_) most = std::min(most, link.path().max_transfer_bytes());
  return most;
}

void Links::set_grace(Duration grace) {
  for (Window& window : windows_) window.set_grace(grace);
}

std::vector<PathState> Links::states() const {
  std::vector<PathState> states(count());
  for (const Link& link : links_) {
    PathState& state = states[path_of(link)];
    if (!is_extra(link)) state.name = link.path().name();
    const bool is_up = link.is_usable() && link.path().is_connected();
    state.usable |= is_up && is_active(link.port.state);
    state.sessions += is_up;
    state.is_in_use |= is_up && is_among_best(link);
    if (is_up || link.is_parked()) state.state = name_of(link.port.state);
    if (link.state() == Link::State::spare) {
      if (!is_extra(link) && state.sessions == 0) state.state = "spare";
      continue;
    }
    if (state.trouble.empty()) state.trouble = name_of(link.conduct.trouble());
    if (is_extra(link) && state.usable && link.key.registrations() == 0 && !link.last_attempt()) {
      state.refusals.push_back(link.last_attempt().error().message);
    }
  }
  // A new path does not say which one it replaces, so only the number of missing ones is certain.
  size_t missing = most_paths_ - std::min(most_paths_, present_paths());
  std::vector<PathState> shown;
  for (const Link& link : links_) {
    if (is_extra(link) || (link.is_gone() && missing == 0)) continue;
    shown.push_back(std::move(states[link.index()]));
    shown.back().is_gone = link.is_gone();
    shown.back().counts = windows_[path_of(link)].counts();
    missing -= link.is_gone();
  }
  return shown;
}

bool Links::is_among_best(const Link& link) const {
  return link.rank() != Rank::closed &&
         link.rank() == std::ranges::min_element(links_, {}, &Link::rank)->rank();
}

// The least loaded of the best sessions that answer; equals take turns. One for each path is enough
// for the core, and lets it send many commands in one system call.
Link* Links::choose(Standing needed, const Link* avoided, bool at_any_rank, bool is_for_a_change) {
  auto load = [&](const Link& link) {
    const bool is_avoided = avoided && path_of(link) == path_of(*avoided);
    return std::tuple(link.traffic.silent_ticks, is_avoided && at_any_rank, link.rank(), is_avoided,
                      link.sharing.loan && link.sharing.loan->is_in_use(), is_extra(link),
                      link.traffic.outstanding + link.traffic.waiting);
  };
  Link* best = nullptr;
  for (size_t i = 0; i < links_.size(); ++i) {
    Link& link = links_[(next_link_ + i) % links_.size()];
    if (is_for_a_change && link.is_kept_free) continue;
    if (link.is_fit_for(needed) && (!best || load(link) < load(*best))) best = &link;
  }
  if (best) next_link_ = best->index() + 1;
  return best;
}

Task<Result<Link*>> Links::wait_for_usable() {
  for (;;) {
    CO_TRY(check_not_ended());
    if (Link* link = choose()) co_return link;
    co_await changed_.wait();
  }
}

Task<> Links::wait_for_stragglers(std::vector<uint64_t> attempts_before) {
  Instant deadline = runtime_.now() + straggler_limit;
  auto straggles = [&](const Link& link) {
    return link.is_wanted() && !link.is_parked() &&
           link.attempts() == attempts_before[link.index()];
  };
  while (!ended_ && std::ranges::any_of(links_, straggles) && runtime_.now() < deadline) {
    co_await changed_.wait_for(deadline - runtime_.now());
  }
}

Task<> Links::wait_for_quiet(Link& link) {
  constexpr int max_waits = 2000;
  auto is_busy = [&] {
    return link.traffic.outstanding > 0 || (link.sharing.loan && link.sharing.loan->is_in_use());
  };
  ++link.traffic.waiting_for_quiet;
  link.sharing.recall_loan();
  for (int waits = 0; waits < max_waits && link.is_usable() && is_busy(); ++waits) {
    co_await pause(1ms);
  }
  --link.traffic.waiting_for_quiet;
  changed_.notify_all();
}

Task<Reply> Links::execute(Link& link, const Command& command, Runtime* worker) {
  note_use(&link, &link.traffic, &link.path());
  LoginNumber session = link.session();
  // To preempt the holder of its reservation, Linux LIO aborts the sender's own commands too. It
  // then waits for their acknowledgement in the thread that would have to read it, for ever.
  if (aborts_commands(command) && lun_.is_linux_lio() && guard("lio_is_preempted_in_quiet")) {
    co_await wait_for_quiet(link);
    if (!link.is_usable() || link.session() != session) co_return {Outcome::lost};
  }
  uint32_t& outstanding_in_tick = link.traffic.outstanding_by_tick[tick_];
  ++outstanding_in_tick, ++link.traffic.outstanding;
  const uint64_t bytes = total_bytes(command.data_in) + total_bytes(command.data_out);
  link.traffic.outstanding_bytes += bytes;
  const Instant sent = runtime_.now();
  Reply reply;
  if (!worker) {
    reply = co_await link.path().execute(command);
  } else {
    ATSFS_ASSERT(std::ranges::count(link.sharing.workers, worker) == 1 && link.sharing.session);
    reply = co_await run_on(*worker, runtime_, [&, shared = link.sharing.session] {
      return shared->execute_on_worker(*worker, command);
    });
  }
  ATSFS_ASSERT(outstanding_in_tick > 0 && link.traffic.outstanding >= outstanding_in_tick);
  --outstanding_in_tick, --link.traffic.outstanding;
  link.traffic.outstanding_bytes -= bytes;
  if (!have_ended()) note_ending(runtime_, link.path(), command, reply, runtime_.now() - sent);
  // It will be repeated, but the array need not try again what it has failed to write out.
  const bool is_a_failed_flush = reply.outcome == Outcome::lost && reply.sense.key != 0 &&
                                 command.cdb == scsi::synchronize_cache().cdb;
  if (is_a_failed_flush && lun_.info().volatile_cache && guard("flush_may_fail_in_the_transport")) {
    note_failed_write_out();
  }
  note_reply(link, session, reply);
  co_return reply;
}

void Links::note_reply(Link& link, LoginNumber session, const Reply& reply) {
  heed(link, session, reply);
  if (guard("core_heeds_a_workers_notice")) heed_workers_notice(link);
}

// The worker may have been told something ahead of a reply, and be slow to pass it on.
void Links::heed_workers_notice(Link& link) {
  if (!link.sharing.session || !link.is_usable()) return;
  const uint64_t notices = link.sharing.session->notices();
  if (std::exchange(link.sharing.notices_heeded, notices) != notices) {
    heed(link, link.session(), link.sharing.session->last_notice());
  }
}

void Links::heed(Link& link, LoginNumber session, const Reply& reply) {
  // Any other failure is only that command's, and a failing port has no end of them.
  const bool may_be_deferred = reply.sense.code == scsi::write_error ||
                               (reply.sense.key != 0 && !guard("failing_port_fails_no_write_out"));
  if (reply.outcome == Outcome::lost && may_be_deferred) note_failed_write_out();
  if (reply.outcome == Outcome::lost) return drop(link, session, "the connection was lost");
  link.traffic.note_answer(tick_);
  if (scsi::is_power_on_notice(reply)) suspect_lost_cache();
  if (scsi::is_low_space_notice(reply))
    spdlog::warn("the array's thin pool is running low; add space");
  if (scsi::is_unit_attention(reply)) link.traffic.noticed_at_tick = tick_;
  if (scsi::is_reset_notice(reply)) note_reset(link, session);
  // This may overtake the notice of a reset, and in any case sends every host to the queue of
  // logins.
  if (scsi::is_unit_attention(reply) && reply.sense.code == scsi::commands_cleared &&
      guard("cleared_commands_count_as_a_reset")) {
    link.note_reset_in(session);
  }
  if (scsi::is_port_notice(reply)) note_news_of_ports();
  if (const auto state = scsi::refusing_state(reply); state && session == link.session()) {
    set_port_state(link, *state);
  }
  if (link.own_reset.is_under_way() && scsi::is_reset_notice(reply)) {
    // Logging in now would lose the reset's reply, and a slow reset would be sent for ever.
    link.own_reset.is_notice_deferred = true;
  } else if (scsi::is_reset_notice(reply)) {
    recheck_after_reset(link, session, scsi::to_status(reply, "use it").error().message);
  } else if (scsi::remedy_for(reply) == scsi::Remedy::reconnect) {
    // A preemption may have ended other commands in silence. A login ends the doubt.
    reached("path_met_notice");
    drop(link, session, scsi::to_status(reply, "use it").error().message);
  }
}

void Links::note_news_of_ports() {
  for (Link& link : links_) link.port.has_news = true;
  changed_.notify_all();
}

void Links::set_port_state(Link& link, PortState state) {
  const PortState before = std::exchange(link.port.state, state);
  if (before == state) return;
  if (!is_extra(link) && link.attempts() > 0) {
    spdlog::info("the port of path {} is now {}", link.path().name(), name_of(state));
  }
  // One port seldom changes alone.
  if (link.is_usable()) note_news_of_ports();
  // The LUN may have gone to another controller, and left a cache behind.
  if (link.is_usable() && is_active(before) != is_active(state)) suspect_lost_cache();
  // As in an outage, nothing works. The LUN may have gone to the port of a path that had failed.
  auto is_closed = [](const Link& each) { return each.rank() == Rank::closed; };
  if (link.is_usable() && state != PortState::transitioning &&
      std::ranges::all_of(links_, is_closed) && guard("failback_ends_a_rest")) {
    for (Link& other : links_) begin_afresh(other);
  }
  changed_.notify_all();
}

void Links::advance_tick() {
  ++tick_;
  for (Link& link : links_) {
    if (link.sharing.loan) link.sharing.loan->set_tick(tick_);
  }
}

void Links::put_to_use(Link& link) {
  ATSFS_ASSERT(!ended_);
  link.put_to_use();
  auto is_usable_path = [&](const Link& each) { return each.is_usable() && !is_extra(each); };
  most_paths_ = std::max<size_t>(most_paths_, std::ranges::count_if(links_, is_usable_path));
  for (Runtime* worker : link.sharing.workers) {
    link.sharing.session = link.path().share_with(*worker);
  }
  if (link.sharing.session) link.sharing.notices_heeded = link.sharing.session->notices();
  suspect_lost_cache();
  came_up_();
}

void Links::put_away(Link& link) {
  link.give_up();
  link.take_out_of_use();
  link.key.lose();
  link.sharing.recall_loan();
  link.path().disconnect();
}

void Links::make_spare(Link& link) {
  link.make_spare();
  link.sharing.recall_loan();
  link.path().disconnect();
  changed_.notify_all();
}

void Links::wake(Link& link) {
  link.wake();
  changed_.notify_all();
}

Duration Links::login_time() const {
  constexpr Duration least_memory = 45s;
  const bool is_recent = runtime_.now() - login_timed_at_ < least_memory + 2 * login_time_;
  return is_recent ? login_time_ : 0s;
}

void Links::note_login_time(Duration took) {
  login_time_ = took;
  login_timed_at_ = runtime_.now();
}

bool Links::is_any_usable() const { return std::ranges::any_of(links_, &Link::is_usable); }

void Links::disturb(uint64_t& count) {
  ++count;
  for (Link& link : links_) {
    if (link.sharing.loan) link.sharing.loan->note_disturbance();
  }
}

Disturbances Links::disturbances() {
  missed_notices();
  return disturbances_;
}

uint64_t Links::missed_notices() {
  for (Link& link : links_) {
    if (!link.path().may_have_missed_a_notice()) continue;
    ++missed_notices_;
    if (guard("missed_notice_disturbs")) suspect_lost_cache();
  }
  return missed_notices_;
}

// At once: a path that is carrying a reset of ours stays in use, and could carry a flush.
void Links::note_reset(Link& link, LoginNumber session) {
  link.note_reset_in(session);
  lun_.note_reset();
  if (guard("reset_may_lose_the_cache")) suspect_lost_cache();
}

// Of a session that has just been lost. A reset ends them all, and is no failure of the array.
bool Links::is_outage(bool was_reset) const {
  return !is_any_usable() && !(was_reset && guard("reset_hides_no_failure"));
}

// Its port may have been mended, and have forgotten the login that is being waited for.
void Links::begin_afresh(Link& link) {
  const bool waits_in_vain = link.has_failed() && link.state() == Link::State::coming_up &&
                             !link.path().is_connected() && link.login_patience > login_limit;
  if (waits_in_vain && guard("outage_cuts_an_old_login_short")) {
    link.login_patience = login_limit;
    link.path().disconnect();
  }
  link.excuse();
}

void Links::drop(Link& link, LoginNumber session, std::string_view why) {
  bool logging_in = !link.is_usable() && !link.path().is_connected();
  if (link.session() != session || logging_in) return;
  link.sharing.recall_loan();
  link.path().disconnect();
  if (link.is_usable()) take_out_of_use(link, why);
}

void Links::take_out_of_use(Link& link, std::string_view why) {
  link.take_out_of_use();
  const bool was_reset = link.reset_in() == link.session();
  if (is_outage(was_reset)) {
    ++outages_;
    // So it was the array that had failed, and we were only slow to learn that here.
    for (Link& other : links_) begin_afresh(other);
  }
  // Where preemption is not known to drain, every takeover resets the LUN.
  const bool is_expected = was_reset && !lun_.info().preemption_drains;
  spdlog::log(is_expected ? spdlog::level::info : spdlog::level::warn, "path {} is down: {}",
              link.path().name(), why);
  note_incident(
      runtime_,
      {.kind = Incident::Kind::path_down, .path = link.path().name(), .detail = std::string(why)});
  suspect_lost_cache();
  changed_.notify_all();
}

void Links::recheck_after_reset(Link& link, LoginNumber session, std::string_view why) {
  // The kernel may have logged in anew without telling us.
  const bool is_same_session =
      link.session() == session && link.path().is_connected() && link.path().can_end_commands();
  const bool was_in_use = link.state() == Link::State::usable || link.may_outlive_a_reset;
  if (!is_same_session || !was_in_use || !guard("session_outlives_a_reset")) {
    return drop(link, session, why);
  }
  if (std::exchange(link.may_outlive_a_reset, true)) return;
  link.sharing.recall_loan();
  take_out_of_use(link, why);
}

Status Links::end_or_fail_trial(Link& link, Error reason) {
  if (link.trial == Link::Trial::pending && is_any_usable() && guard("copy_fails_only_its_trial")) {
    link.trial = Link::Trial::failed;
    return fail(Code::invalid, "{}", reason.message);
  }
  end(std::move(reason));
  return check_not_ended();
}

void Links::end(Error reason) {
  ATSFS_ASSERT(reason.code == Code::fenced);
  if (ended_) return;
  ended_ = std::move(reason);
  for (Link& link : links_) {
    link.take_out_of_use();
    link.sharing.recall_loan();
    link.path().retire();
  }
  changed_.notify_all();
  ending_.notify_all();
}

}  // namespace atsfs
