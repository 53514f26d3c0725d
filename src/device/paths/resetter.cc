#include "device/paths/resetter.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration quiet_during_a_reset = 100ms;

}  // namespace

Task<Status> check_wanted(const IsWanted& is_wanted) {
  const bool wanted = co_await is_wanted();
  co_return wanted ? ok() : fail(Code::not_ready, "the reset is no longer needed");
}

// Each reset disturbs every host, and the takeovers after a crash of all hosts each want one.
Task<Status> Resetter::reset(IsWanted is_wanted, std::function<bool()> is_moot) {
  const uint64_t needed = resets_begun_ + 1;
  give_up_on_a_forgotten_reset();
  auto turn = co_await resetting_.acquire();
  for (;;) {
    // Out of turn, since the answer may need a command that waits for a reset.
    for (bool has_waited = true; is_wanted && has_waited && last_good_reset_ < needed;) {
      turn.reset();
      CO_TRY(co_await check_wanted(is_wanted));
      has_waited = !resetting_.is_free();
      turn = co_await resetting_.acquire();
    }
    if (last_good_reset_ >= needed) co_return links_.check_not_ended();
    const uint64_t number = ++resets_begun_;
    // Another host's reset can end the session of ours, so two that nobody needs could keep each
    // other going.
    bool was_answered = false;
    do {
      CO_ASSIGN(was_answered, co_await send_reset());
      // The path that it was for may have logged in again meanwhile.
      if (!was_answered && is_moot && is_moot())
        co_return fail(Code::not_ready, "the reset is no longer needed");
    } while (!was_answered && !is_wanted);
    if (!was_answered) continue;
    ATSFS_ASSERT(number >= needed && number == resets_begun_);
    last_good_reset_ = number;
    co_return ok();
  }
}

// Ends the session of a reset that has had no answer, so that it is sent again in a new one. Only a
// new caller or an ever longer wait does this, or a reset that is merely slow would be sent for
// ever.
void Resetter::give_up_on_a_forgotten_reset() {
  constexpr uint64_t patience_ticks = 20;
  const bool is_overdue =
      links_.tick() - sent_at_tick_ >= patience_ticks && guard("forgotten_reset_is_sent_again");
  if (!is_overdue) return;
  for (Link& link : links_.all()) {
    if (link.own_reset.is_under_way() && link.path().can_end_commands()) {
      links_.drop(link, link.session(), "the array has forgotten a reset");
    }
  }
}

bool Resetter::has_begun() const {
  return std::ranges::any_of(links_.all(), &OwnReset::is_notice_deferred, &Link::own_reset);
}

bool Resetter::is_needed_after_preemption() const {
  return !lun_.info().preemption_drains && guard("unproven_preemption_is_followed_by_reset");
}

Task<Result<bool>> Resetter::send_reset() {
  CO_ASSIGN(Link * link, co_await links_.wait_for_usable());
  LoginNumber session = link->session();
  sent_at_tick_ = links_.tick();
  co_await let_commands_end(*link);
  // A command that is outstanding when the reply comes costs the session. Others may be waiting for
  // word of this reset, which would then be last in the queue of logins.
  const Duration quiet = guard("resetter_keeps_its_session") ? quiet_during_a_reset : 0s;
  const TimerId timer = runtime_.schedule(quiet, [&] {
    link->own_reset.stage = OwnReset::Stage::slow;
    links_.changed().notify_all();
  });
  const TimerId lone_callers_timer = runtime_.schedule(lone_callers_patience_, [this] {
    lone_callers_patience_ *= 2;
    if (guard("lone_reset_is_sent_again")) give_up_on_a_forgotten_reset();
  });
  Reply reply = co_await link->path().reset_unit();
  runtime_.cancel(timer);
  runtime_.cancel(lone_callers_timer);
  CO_TRY(links_.check_not_ended());
  // Without a reply it may have happened, but it may also be the path that has failed.
  links_.note_reset(*link, reply.outcome == Outcome::lost ? LoginNumber{} : session);
  ATSFS_ASSERT(link->own_reset.is_under_way());
  if (std::exchange(link->own_reset, {}).is_notice_deferred) {
    links_.recheck_after_reset(*link, session, "this host has reset the LUN");
  }
  links_.changed().notify_all();
  if (reply.outcome == Outcome::lost) {
    links_.drop(*link, session, "the connection was lost");
    co_return false;
  }
  CO_TRY(scsi::to_status(reply, "reset the LUN"));
  co_return true;
}

// A reset ends its own path's commands in silence, and we cannot send them again until it has
// returned. A heartbeat among them would wait for the slowest abort in the array.
Task<> Resetter::let_commands_end(Link& link) {
  constexpr int max_waits = 200;
  ATSFS_ASSERT(!link.own_reset.is_under_way());
  link.own_reset.stage = OwnReset::Stage::quiet;
  link.sharing.recall_loan();
  for (int waits = 0; waits < max_waits && !link.is_idle() && !links_.have_ended(); ++waits) {
    co_await links_.pause(1ms);
  }
}

}  // namespace atsfs
