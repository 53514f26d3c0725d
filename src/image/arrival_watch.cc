#include "image/arrival_watch.h"

#include "image/image.h"
#include "lease/successor.h"

namespace atsfs {
namespace {

constexpr Duration look_period = 100ms, wait_for_an_arrival = 2s;

bool is_waiting(const User& user) {
  const GuestState& guest = user.token.guest;
  return !user.is_suspended && user.token.is_open_for_writing && !guest.has_held &&
         (guest.owes_its_hold || (guest.credential.names_a_hold() && !user.has_no_source));
}

bool has_its_source_ended(const Credential& shown, const LeaseRecord& lease,
                          const LeaseContext& context) {
  const bool is_in_order = is_unreleased(lease) ? !guard("idle_target_leaves_a_resume_alone")
                                                : guard("idle_target_begins_its_hold");
  return is_of_the_latest_hold(shown, lease) && is_in_order && !lease.is_locked &&
         successor_of(lease, context) == context.session.self();
}

}  // namespace

bool ArrivalWatch::is_left_to(const User& user, Users& users, const LeaseRecord& lease,
                              const LeaseContext& context) {
  const Ticket shown = user.token.guest.credential.ticket;
  auto is_its_source = [&](const User& other) {
    return other.token.guest.has_held && other.token.guest.credential.ticket == shown;
  };
  return shown != Ticket{} && std::ranges::count(lease.good, shown) > 0 && !is_unreleased(lease) &&
         !successor_of(lease, context) && std::ranges::none_of(users, is_its_source);
}

bool ArrivalWatch::is_worth_waiting(const LeaseRecord& lease, const LeaseContext& context) {
  if (is_being_written(lease, context.registry))
    return context.registry.has_missed_a_beat(lease.writer);
  return is_unreleased(lease);
}

Task<Status> ArrivalWatch::outwait(LeaseContext& context, FileId file, LeaseRecord lease,
                                   Incarnation next) {
  const Duration deadline = context.deadline(wait_for_an_arrival);
  while (may_be_about_to_hold(lease, context) && successor_of(lease, context) != next &&
         !context.has_passed(deadline) && guard("next_name_waits_for_an_arrival")) {
    CO_TRY(co_await context.session.sleep(look_period));
    CO_ASSIGN(const FileRecords records, co_await read_file(context.session, file));
    lease = records.lease;
  }
  co_return ok();
}

void ArrivalWatch::start_if_due() {
  ImageContext& context = image_.context();
  if (is_running_ || context.closing || context.session.is_fenced()) return;
  if (std::ranges::none_of(users_, is_waiting)) return;
  is_running_ = true;
  context.session.background().spawn(run(image_.shared_from_this()));
}

// After a failure, the next heartbeat starts it again.
Task<> ArrivalWatch::run(std::shared_ptr<Image> owner) {
  ImageContext& context = owner->context();
  Result<Duration> pause = look_period;
  while (pause && co_await context.session.sleep(*pause)) {
    if (context.closing || std::ranges::none_of(users_, is_waiting)) break;
    pause = co_await look();
  }
  is_running_ = false;
}

Task<Result<Duration>> ArrivalWatch::look() {
  ImageContext& context = image_.context();
  std::vector<Credential> shown_before;
  for (const User& user : users_) shown_before.push_back(user.token.guest.credential);
  CO_ASSIGN(const FileRecords records, co_await read_file(context.session, image_.id()));
  const LeaseRecord& lease = records.lease;
  if (std::ranges::any_of(users_, [](const User& user) { return user.token.guest.owes_its_hold; }))
    CO_TRY(co_await context.registry.refresh(lease.writer));

  for (User& user : users_) {
    const GuestState& guest = user.token.guest;
    if (!is_waiting(user) || std::ranges::count(shown_before, guest.credential) == 0) continue;
    const bool has_booted = guest.owes_its_hold && !guest.credential.names_a_hold();
    const bool is_alone = guest.owes_its_hold && is_left_to(user, users_, lease, context);
    const bool may_get_it = has_booted ? is_worth_waiting(lease, context)
                                       : is_of_the_latest_hold(guest.credential, lease);
    if (guest.owes_its_hold && !may_get_it) {
      image_.lease_holder().holds().amend(user,
                                          [](GuestState& next) { next.owes_its_hold = false; });
    }
    const bool is_due = has_booted
                            ? !is_being_written(lease, context.registry)
                            : is_alone || has_its_source_ended(guest.credential, lease, context);
    if (is_due) {
      co_await begin_hold_for(user);
      co_return context.session.beat_interval();
    }
    user.has_no_source = !is_of_the_latest_hold(guest.credential, lease) || lease.is_locked;
  }
  const bool is_named = successor_of(lease, context) == context.session.self();
  co_return is_named ? look_period : context.session.beat_interval();
}

// Its handle may be closed meanwhile. So a stand-in takes the hold, and passes it on by leaving.
Task<> ArrivalWatch::begin_hold_for(const User& user) {
  reached("hold_begun_without_a_write");
  User& stand_in = image_.add_user();
  stand_in.token = user.token;
  stand_in.token.access = Access::none;
  stand_in.stands_in_for = &user;
  (void)co_await image_.begin_hold(stand_in);
  image_.remove_user(stand_in);
  (void)co_await image_.lease_holder().settle();
}

}  // namespace atsfs
