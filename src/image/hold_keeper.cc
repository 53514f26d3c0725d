#include "image/hold_keeper.h"

#include "lease/successor.h"

namespace atsfs {

Task<Status> HoldKeeper::begin(User& user, Purpose purpose, bool is_a_new_tenure) {
  CO_ASSIGN(const auto step, co_await lease_holder_.begin_writers_step());
  if (user.token.guest.is_holding) co_return ok();
  holds_.draw(user);
  const LeaseRecord lease = lease_holder_.with_ended_holds();
  CO_TRY(holds_.check_welcome(user, lease));
  const GuestState guest = Bid{user.token.guest, user.links}.as_shown_to(lease);
  const Ticket shown = guest.credential.ticket;
  const User* const source = holds_.find_holder(shown);

  Proof proof = proof_of(guest, lease, lease_holder_.written_in(), context_.lineage.history);
  Holder holder = holds_.find_holder_beside(&user) ? Holder::neighbour : Holder::nobody;
  if (source) {
    proof = Proof::heard;  // even if the lease shows a neighbour's ticket
    const bool stays = holds_.has_a_lock(*source) || source->token.guest.drawn != Ticket{};
    holder = stays ? Holder::other : Holder::its_source;
  }
  const Ruling ruling = rule_on(proof, holder);
  if (ruling != Ruling::admit && ruling != Ruling::ask) co_return fail(explain(ruling));
  if (source) holds_.let_go(*source);

  const bool is_alone = !holds_.find_holder_beside(&user);
  const bool shares = !is_alone || is_shared(shown, lease_holder_.with_ended_holds());
  const bool is_a_further_hold = is_alone && !is_a_new_tenure;
  CO_TRY(co_await lease_holder_.amend_tickets([&](LeaseRecord& next) {
    keep_longest(next, shown);
    stop_sharing(next, shown);
    if (!shares) next.shared = 0;
    // A second QEMU that is about to fail must not cost a running guest its target.
    if (is_alone) make_latest(next, guest.drawn);
    next.handoffs += is_a_further_hold;
  }));
  holds_.amend(user, [=](GuestState& next) {
    next.shares = shares;
    next.drawn = guest.drawn;
  });
  user.has_changed |= purpose == Purpose::write;
  holds_.begin(user, lease_holder_.finding());
  holds_.block_changes();
  co_return ok();
}

Task<Status> HoldKeeper::renew(User& user) {
  CO_ASSIGN(const auto step, co_await lease_holder_.begin_writers_step());
  const GuestState& guest = user.token.guest;
  if (!guest.is_holding || guest.drawn == Ticket{}) co_return ok();
  CO_TRY(co_await lease_holder_.amend_tickets([&](LeaseRecord& next) {
    enter_ticket(next, guest.credential.ticket, false, lease_holder_.written_in());
    make_latest(next, guest.drawn);
    ++next.handoffs;
    next.taken_back = bool(next.successor);
  }));
  if (guest.is_holding) holds_.take_drawn_ticket(user);
  co_return ok();
}

Task<Status> HoldKeeper::clear_the_way(User& user) {
  CO_ASSIGN(const auto step, co_await lease_holder_.begin_writers_step());
  if (!holds_.check_is_no_outsider(user)) co_return ok();
  holds_.outdate_saves_beside(user);
  CO_TRY(co_await lease_holder_.amend_tickets(
      [&](LeaseRecord& next) { holds_.strike_for(user, next, lease_holder_.written_in()); }));
  user.is_clear = holds_.ended() == 0 && user.token.guest.drawn == Ticket{} &&
                  !user.token.is_given_to_a_save && holds_.check_is_no_outsider(user);
  co_return ok();
}

Task<Status> HoldKeeper::bring_forward(User& user) {
  const GuestState& guest = user.token.guest;
  if (lease_holder_.lease().record().ticket == guest.credential.ticket) co_return ok();
  CO_ASSIGN(const auto step, co_await lease_holder_.begin_writers_step());
  if (!guest.is_holding || guest.drawn != Ticket{}) co_return ok();
  co_return co_await lease_holder_.amend_tickets(
      [&](LeaseRecord& next) { make_latest(next, guest.credential.ticket); });
}

Task<Status> HoldKeeper::keep_the_list() {
  CO_ASSIGN(const auto step, co_await lease_holder_.begin_writers_step());
  co_return co_await lease_holder_.amend_tickets(
      [&](LeaseRecord& next) { carry_list_forward(next, lease_holder_.written_in()); });
}

}  // namespace atsfs
