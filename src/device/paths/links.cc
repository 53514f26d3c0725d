#include "device/paths/links.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration straggler_limit = 1s;

}  // namespace

Links::Links(Runtime& runtime, std::vector<std::unique_ptr<Path>> paths,
             std::vector<WorkerPath> workers, KnownLun& lun, std::function<void()> disturbed)
    : runtime_(runtime), lun_(lun), disturbed_(std::move(disturbed)), core_links_(paths.size()) {
  for (auto& path : paths) links_.emplace_back(std::move(path), links_.size());
  for (WorkerPath& worker : workers) {
    auto path = std::make_unique<RemotePath>(runtime, std::move(worker));
    RemotePath* const remote = path.get();
    Link& link = links_.emplace_back(std::move(path), links_.size());
    link.remote = remote;
    link.is_wanted = false;
  }
}

std::vector<PathState> Links::states() const {
  std::vector<PathState> states;
  states.reserve(core_links_);
  for (const Link& link : std::span(links_).first(core_links_)) {
    states.push_back({link.path->name(), link.usable && link.path->is_connected()});
  }
  return states;
}

// The least loaded of the paths that answer; equals take turns.
Link* Links::choose(Standing needed) {
  auto load = [](const Link& link) { return std::pair(link.silent_ticks, link.outstanding); };
  Link* best = nullptr;
  for (size_t i = 0; i < core_links_; ++i) {
    Link& link = links_[(next_link_ + i) % core_links_];
    if (link.is_established() && link.standing < needed) continue;
    if (link.usable && link.holds == 0 && (!best || load(link) < load(*best))) best = &link;
  }
  if (best) next_link_ = best->index + 1;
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
    return link.is_wanted && link.attempts == attempts_before[link.index];
  };
  while (!ended_ && std::ranges::any_of(links_, straggles) && runtime_.now() < deadline) {
    co_await changed_.wait_for(deadline - runtime_.now());
  }
}

Task<Reply> Links::execute(Link& link, const Command& command) {
  Session session = link.session;
  uint32_t& outstanding_in_tick = link.outstanding_by_tick[tick_];
  ++outstanding_in_tick, ++link.outstanding;
  Reply reply = co_await link.path->execute(command);
  --outstanding_in_tick, --link.outstanding;
  note_reply(link, session, reply);
  co_return reply;
}

void Links::note_reply(Link& link, Session session, const Reply& reply) {
  if (reply.outcome == Outcome::lost) return drop(link, session, "the connection was lost");
  link.answered_at_tick = tick_;
  link.silent_ticks = 0;
  if (scsi::is_power_on_notice(reply)) suspect_lost_cache();
  if (scsi::is_low_space_notice(reply))
    spdlog::warn("the array's thin pool is running low; add space");
  if (scsi::is_unit_attention(reply)) link.noticed_at_tick = tick_;
  if (scsi::is_reset_notice(reply)) note_reset();
  if (link.resets > 0 && scsi::is_reset_notice(reply)) {
    // Logging in now would lose the reset's reply, and a slow reset would be sent for ever.
    link.notice_deferred = true;
  } else if (scsi::remedy_for(reply) == scsi::Remedy::reconnect) {
    // A reset or a preemption may have ended other commands in silence. A login ends the doubt.
    reached("path_met_notice");
    drop(link, session, scsi::to_status(reply, "use it").error().message);
  }
  if (lun_.info().volatile_cache && link.path->may_have_missed_a_notice()) suspect_lost_cache();
}

void Links::advance_tick() {
  ++tick_;
  for (Link& link : of_workers()) link.loan->set_tick(tick_);
}

void Links::put_to_use(Link& link, bool may_hide_a_loss) {
  link.usable = true;
  link.silent_ticks = 0;
  if (may_hide_a_loss) disturbed_();
}

Task<> Links::put_away(Link& link) {
  ATSFS_ASSERT(link.remote && !link.is_wanted);
  // A notice may wait there unread. Asking is far cheaper than a resend, for which all I/O waits.
  bool may_hide_a_loss = true;
  if (link.usable && lun_.info().volatile_cache && guard("workers_logout_disturbs_nothing")) {
    may_hide_a_loss = (co_await execute(link, scsi::test_unit_ready())).outcome != Outcome::good;
  }
  link.changed_in = std::min(link.changed_in, link.dead_through);
  link.standing = Standing::keyless;
  link.path->disconnect();
  if (std::exchange(link.usable, false) && may_hide_a_loss) suspect_lost_cache();
}

void Links::suspect_lost_cache() {
  if (!ended_) disturbed_();
}

// At once: a path that is carrying a reset of ours stays in use, and could carry a flush.
void Links::note_reset() {
  lun_.note_reset();
  if (guard("reset_may_lose_the_cache")) suspect_lost_cache();
}

void Links::drop(Link& link, Session session, std::string_view why) {
  bool logging_in = !link.usable && !link.path->is_connected();
  if (link.session != session || logging_in) return;
  if (link.loan) link.loan->recall();
  link.path->disconnect();
  if (!std::exchange(link.usable, false)) return;
  spdlog::warn("path {} is down: {}", link.path->name(), why);
  disturbed_();
  changed_.notify_all();
}

void Links::end(std::string reason) {
  if (ended_) return;
  ended_ = Error{Code::fenced, std::move(reason)};
  for (Link& link : links_) {
    link.usable = false;
    if (link.loan) link.loan->recall();
    link.path->retire();
  }
  changed_.notify_all();
  ending_.notify_all();
}

}  // namespace atsfs
