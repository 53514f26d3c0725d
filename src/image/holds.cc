#include "image/holds.h"

#include "lease/live_tickets.h"
#include "lease/successor.h"
#include "lease/ticket_rule.h"
#include "lease/ticket_stamp.h"

namespace atsfs {
namespace {

bool holds(const User& user) { return user.token.guest.is_holding && !user.is_suspended; }

bool is_locking(const User& user) {
  return user.access == Access::exclusive || user.token.access == Access::exclusive;
}

void hold_without_a_lock(User& user) {
  user.has_changed = true;
  user.amend([](Token& next) { next.has_changed = true; });
}

// A guest that has ever locked the file, or run on a socket, ends its hold as it is saved.
bool stops_unseen(Users& users, const User& holder) {
  auto takes_locks = [](const User* each) { return each->token.has_run || is_locking(*each); };
  return std::ranges::none_of(users.of_the_same_guest(holder), takes_locks);
}

bool may_have_been_saved_unseen(Users& users, const User& holder) {
  const Ticket ticket = holder.token.guest.credential.ticket;
  return ticket != Ticket{} && ticket == plain_form(ticket) &&
         (stops_unseen(users, holder) || ticket == holder.in_its_rings) &&
         guard("neighbours_write_voids_a_save");
}

bool has_a_local_target(Users& users, const User& holder) {
  return std::ranges::any_of(users, [&](const User& user) {
    const GuestState& guest = user.token.guest;
    return !guest.has_held && guest.credential.ticket != Ticket{} &&
           guest.credential.ticket == holder.token.guest.credential.ticket;
  });
}

void keep_ticket_from_saves(Users& users, Ticket ticket) {
  for (User& user : users) {
    if (user.token.guest.credential.ticket != ticket) continue;
    user.amend([=](Token& next) { next.guest.credential.ticket = live_form(ticket); });
  }
}

}  // namespace

void Holds::amend(const User& user, const std::function<void(GuestState&)>& change) {
  GuestState state = user.token.guest;
  change(state);
  for (User* each : users_.of_the_same_guest(user))
    each->amend([&](Token& next) { next.guest = state; });
}

Ticket Holds::new_ticket(Process process) const {
  const uint64_t random = context_.session.runtime().random();
  const Ticket drawn = process == Process{} ? plain_form({random})
                                            : stamped_ticket(random, process.id, process.birth);
  return std::max(drawn, Ticket{1});
}

Credential Holds::own(Ticket ticket) const {
  Credential credential = Credential::of(ticket);
  credential.is_heard = true;
  credential.history = context_.lineage.history;
  return credential;
}

void Holds::draw(const User& user) {
  if (user.token.guest.drawn != Ticket{}) return;
  const Ticket last = user.token.guest.credential.ticket;
  const bool is_new = last == Ticket{} || guard("every_hold_has_a_new_ticket");
  amend(user,
        [&](GuestState& next) { next.drawn = is_new ? new_ticket(user.token.process) : last; });
}

void Holds::block_changes() {
  for (User& user : users_) user.is_clear = false;
  recall_();
}

bool Holds::has_a_lock(const User& user) const {
  return std::ranges::any_of(users_.of_the_same_guest(user),
                             [](const User* each) { return is_locking(*each); });
}

const User* Holds::find_holder(Ticket ticket) const {
  for (const User& user : users_) {
    if (holds(user) && ticket != Ticket{} && user.token.guest.credential.ticket == ticket)
      return &user;
  }
  return nullptr;
}

const User* Holds::find_holder_beside(const User* user) const {
  for (const User& other : users_) {
    if (holds(other) && !(user && other.is_of_the_same_guest(*user))) return &other;
  }
  return nullptr;
}

bool Holds::may_let_go() const {
  const User* const holder = find_holder_beside(nullptr);
  return !holder || (holder->token.guest.drawn == Ticket{} && !find_holder_beside(holder));
}

void Holds::begin(User& user, const Finding& disk) {
  // Its ticket outranks what its handles have seen.
  for (User* each : users_.of_the_same_guest(user)) {
    if (each->is_suspended) continue;
    each->amend([&](Token& next) {
      next.stage = Stage::fresh;
      next = having_seen(next, disk);
    });
  }
  if (user.has_changed) hold_without_a_lock(user);
  take_drawn_ticket(user);
}

void Holds::take_drawn_ticket(const User& user) {
  for (User* each : users_.of_the_same_guest(user)) {
    each->amend([](Token& next) {
      next.unseen_from = {};
      next.is_given_to_a_save = false;
    });
  }
  amend(user, [&](GuestState& next) {
    next.links = {};
    next.is_overwritten = false;
    next.credential = own(std::exchange(next.drawn, {}));
    next.is_holding = next.has_held = true;
    next.owes_its_hold = false;
  });
}

bool Holds::is_needed(const User& holder) const {
  return std::ranges::any_of(users_.of_the_same_guest(holder), [](const User* user) {
    return user->needs_writer() || user->token.needs_writer();
  });
}

void Holds::end(const User& holder) {
  bool overlaps = false;
  for (const User& other : users_) {
    if (!holds(other) || other.is_of_the_same_guest(holder)) continue;
    overlaps = guard("overlapping_holds_share");
    amend(other, [=](GuestState& next) { next.shares = overlaps; });
  }
  amend(holder, [=](GuestState& next) {
    next.is_holding = false;
    next.shares |= overlaps;
  });
  GuestState ended = holder.token.guest;
  if (ended.shares && may_have_been_saved_unseen(users_, holder)) {
    keep_ticket_from_saves(users_, ended.credential.ticket);
    ended_.push_back(holder.token.guest);
    ended.shares = false;
  }
  ended_.push_back(ended);
  block_changes();
}

void Holds::let_go(const User& holder) {
  for (User* each : users_.of_the_same_guest(holder)) each->let_go();
  end(holder);
}

void Holds::note_unlock(const User& user) {
  if (!holds(user) || has_a_lock(user)) return;
  for (User* each : users_.of_the_same_guest(user)) each->forget_changes();
}

void Holds::note_leaving(User& user) {
  if (!holds(user)) return;
  std::vector<User*> others = users_.of_the_same_guest(user);
  std::erase(others, &user);
  const bool lives_on = user.is_stranded && guard("stranded_guest_enters_nothing");
  if (lives_on || context_.closing || context_.session.is_fenced()) {
    for (User* other : others) other->is_stranded |= lives_on;
    return block_changes();
  }
  for (User* other : others) {
    const bool takes_it_on = user.token.has_changed && !is_locking(user) &&
                             other->token.is_open_for_writing && !other->is_suspended;
    if (takes_it_on) hold_without_a_lock(*other);
    if (other->needs_writer() || other->token.needs_writer()) return;
  }
  end(user);
}

void Holds::review() {
  if (context_.closing) return;
  for (const User& user : users_) {
    if (!holds(user) || user.is_stranded) continue;
    if (!is_needed(user)) end(user);
  }
}

void Holds::note_woken(const User& user, const LeaseRecord* lease) {
  const GuestState& guest = user.token.guest;
  // It was unlocked while its host was fenced, or as its daemon died.
  if (guest.is_holding && !is_needed(user))
    amend(user, [](GuestState& next) { next.is_holding = false; });
  review();
  const bool is_owed = lease && guest.has_held && !guest.is_holding &&
                       guest.credential.kind == Credential::Kind::ticket &&
                       plain_form(guest.credential.ticket) == plain_form(lease->ticket);
  if (!is_owed || !guard("restart_finishes_a_holds_end")) return;
  ended_.push_back(guest);
  block_changes();
}

void Holds::forget_ended(size_t count) {
  ended_.erase(ended_.begin(), ended_.begin() + ptrdiff_t(count));
}

void Holds::show_a_holder(LeaseRecord& lease) const {
  const User* const holder = find_holder_beside(nullptr);
  const GuestState guest = holder ? holder->token.guest : GuestState{};
  if (lease.ticket == guest.credential.ticket) return;
  make_latest(lease, guest.credential.ticket);
  if (lease.ticket != Ticket{}) lease.links = guest.links;
}

void Holds::record(LeaseRecord& lease, Tenure written_in) const {
  for (const GuestState& guest : ended_) {
    if (guard("ended_hold_is_entered"))
      enter_ticket(lease, guest.credential.ticket, guest.shares, written_in);
    if (guest.shares) carry_list_forward(lease, written_in);  // which another host can rely on
    if (guest.links == LinkHashes{}) continue;
    lease.ticket = guest.credential.ticket;
    lease.links = guest.links;
  }
  const bool is_of_no_use = lease.ticket == Ticket{} || (is_good(lease.ticket, lease, written_in) &&
                                                         lease.links == LinkHashes{});
  if (is_of_no_use && find_holder_beside(nullptr)) show_a_holder(lease);
}

Status Holds::check_is_no_outsider(const User& user) const {
  if (user.token.guest.credential.is_a_guests()) return ok();
  for (const User& other : users_) {
    // qemu-nbd and qemu-storage-daemon serve a guest that we cannot see.
    const bool serves_a_guest = other.token.program == Program::qemu_tool &&
                                other.access == Access::exclusive &&
                                other.token.process != user.token.process;
    if (!holds(other) && !serves_a_guest) continue;
    // Such a server lets anybody write, but qemu-img would put another disk in its place.
    const bool have_agreed = user.token.program == Program::qemu_tool && is_locking(user) &&
                             (serves_a_guest || has_a_lock(other));
    if (have_agreed || !guard("running_guest_keeps_outsiders_off")) continue;
    return fail(Code::busy, "process {} of this host is using it as a disk; stop that guest first",
                other.token.process.id);
  }
  return ok();
}

Status Holds::check_welcome(const User& user, const LeaseRecord& lease) {
  const GuestState& guest = user.token.guest;
  const bool boots = guest.credential.kind == Credential::Kind::needless && !guest.has_held &&
                     user.token.program != Program::incoming_guest;
  if (!boots) return ok();
  const Incarnation successor = successor_of(lease, context_);
  const bool is_named = successor && successor != context_.session.self();
  auto may_be_migrating = [&](const User& other) {
    return holds(other) && stops_unseen(users_, other) &&
           (is_named || has_a_local_target(users_, other));
  };
  if (std::ranges::none_of(users_, may_be_migrating) || !guard("migration_keeps_newcomers_out"))
    return ok();
  return fail(Code::busy,
              "a guest of this host is migrating with this image. If that has failed, end its "
              "target and run 'atsfs handoff IMAGE --cancel'");
}

void Holds::outdate_saves_beside(User& writer) {
  amend(writer, [](GuestState& next) { next.is_overwritten = false; });
  const bool is_a_newcomer = std::exchange(writer.is_a_newcomer, false);
  for (const User& user : users_) {
    if (!holds(user) || user.is_of_the_same_guest(writer)) continue;
    if (may_have_been_saved_unseen(users_, user))
      keep_ticket_from_saves(users_, user.token.guest.credential.ticket);
    if (!is_a_newcomer || !stops_unseen(users_, user)) continue;
    amend(user, [](GuestState& next) { next.is_overwritten = true; });
    block_changes();  // so that its own next write is seen
  }
}

void Holds::strike_for(const User& writer, LeaseRecord& lease, Tenure written_in) const {
  const bool shares = holds(writer) && writer.token.guest.shares;
  if (shares && lease.shared != 0) carry_list_forward(lease, written_in);
  // A list from an earlier tenure needs no command: the root page will name this one.
  if (lease.good_since >= lease.tenure && guard("change_empties_the_list")) {
    if (!shares) lease.shared = 0;
    strike_unshared_tickets(lease);
  }
  if (find_holder(live_form(lease.ticket))) lease.ticket = live_form(lease.ticket);
  const bool is_left_over =
      !find_holder(lease.ticket) && !is_good(lease.ticket, lease, lease.tenure);
  if (is_left_over && guard("change_replaces_an_ended_ticket")) show_a_holder(lease);
}

}  // namespace atsfs
