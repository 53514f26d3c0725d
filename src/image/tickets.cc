#include "image/tickets.h"

#include "image/early_reads.h"
#include "image/image.h"
#include "lease/successor.h"

namespace atsfs::tickets {
namespace {

// For a holder to be heard, to draw its first ticket, or to begin its hold as it arrives.
constexpr int beats_of_patience = 3;
constexpr Duration look_period = 20ms;
constexpr size_t max_links_of_a_target = 256;

Task<Result<LeaseRecord>> read_lease(Image& image) {
  CO_TRY(co_await image.refresh());
  const LeaseRecord lease = image.lease_holder().with_ended_holds();
  ImageContext& context = image.context();
  if (lease.writer != context.session.self())
    CO_TRY(co_await context.registry.refresh(lease.writer));
  context.pulses.look();
  co_return lease;
}

Credential of_the_latest_hold(const LeaseRecord& lease, const ImageContext& context) {
  Credential credential = Credential::of(lease.ticket);
  credential.is_heard =
      is_being_written(lease, context.registry) &&
      (lease.writer == context.session.self() || context.pulses.is_heard(lease.writer));
  credential.history = context.lineage.history;
  return credential;
}

// Code::not_ready if a little patience may help.
Result<Credential> of_the_holder_on(const std::string& host, const LeaseRecord& lease,
                                    const ImageContext& context) {
  auto is_that_host = [&](Incarnation life) {
    return life && context.registry.peer(life.slot).record.name == host;
  };
  if (!is_being_written(lease, context.registry) || !is_that_host(lease.writer)) {
    return fail(is_that_host(successor_of(lease, context)) ? Code::not_ready : Code::busy,
                "{} does not hold the image; see 'atsfs ls'", host);
  }
  if (lease.ticket == Ticket{})
    return fail(Code::not_ready, "{} holds the image, but not for a guest", host);
  const Credential credential = of_the_latest_hold(lease, context);
  if (!credential.is_heard)
    return fail(Code::not_ready, "{} holds the image, but is silent; see 'atsfs hosts'", host);
  return credential;
}

Task<Result<Credential>> await_holder_on(std::string host, Image& image) {
  ImageContext& context = image.context();
  const Duration deadline = context.deadline(beats_of_patience * context.session.beat_interval());
  for (;;) {
    CO_ASSIGN(const LeaseRecord lease, co_await read_lease(image));
    const Result<Credential> found = of_the_holder_on(host, lease, context);
    if (!failed_with(found, Code::not_ready)) co_return found;
    if (context.has_passed(deadline)) co_return fail(Code::busy, "{}", found.error().message);
    CO_TRY(co_await context.session.sleep(look_period));
  }
}

// The holder may change while it is named.
Task<Result<Credential>> succeed(std::string host, Image& image) {
  CO_TRY(co_await await_holder_on(host, image));
  CO_TRY(co_await image.hand_off(image.context().session.self(), false));
  co_return co_await await_holder_on(host, image);
}

Task<Result<Credential>> redeem_ticket(Ticket ticket, Image& image) {
  ImageContext& context = image.context();
  CO_ASSIGN(LeaseRecord lease, co_await read_lease(image));
  if (ticket != Ticket{} && ticket == lease.ticket && is_being_written(lease, context.registry)) {
    const std::string host = context.registry.peer(lease.writer.slot).record.name;
    const Result<Credential> holders = co_await succeed(host, image);
    if (holders && holders->ticket == ticket) co_return holders;
    CO_ASSIGN(lease, co_await read_lease(image));  // the hold may have ended meanwhile
    if (!holders && !is_good(ticket, lease, image.latest_possible_writer())) co_return holders;
  }
  if (!is_good(ticket, lease, image.latest_possible_writer()))
    co_return fail(explain(ticket == lease.ticket ? Ruling::unproven : Ruling::stale));
  co_return Credential::of(ticket);
}

}  // namespace

Task<Result<Credential>> redeem(Handle& any, Voucher voucher) {
  CO_TRY(any.check_awake());
  const std::shared_ptr<Image> image = any.image().shared_from_this();
  Result<Credential> credential = Credential::needless();
  if (voucher.kind == Voucher::Kind::from_host) credential = co_await succeed(voucher.host, *image);
  if (voucher.kind == Voucher::Kind::ticket)
    credential = co_await redeem_ticket(voucher.ticket, *image);
  if (credential) credential->history = image->context().lineage.history;
  co_return credential;
}

void show(Handle& handle, Credential credential) {
  const GuestState& guest = handle.token().guest;
  Image& image = handle.image();
  if (credential.kind == Credential::Kind::needless) {
    image.lease_holder().holds().amend(handle.user(),
                                       [](GuestState& next) { next.is_overwritten = false; });
  }
  credential = guest.credential.replaced_by(credential);
  if (guest.is_holding || guest.credential == credential) return;
  image.lease_holder().holds().amend(handle.user(), [&](GuestState& next) {
    next = {.credential = credential, .drawn = next.drawn};
  });
  for (User* user : image.users().of_the_same_guest(handle.user())) {
    user->amend([](Token& next) { next.has_let_go = false; });
    user->is_clear = user->has_no_source = false;
    image.recall_shortcut(*user);
  }
  image.watch_for_arrivals();
}

Task<Status> begin_hold(Handle& handle) {
  CO_TRY(handle.check_awake());
  const std::shared_ptr<Image> image = handle.image().shared_from_this();
  User& user = handle.user();
  const Status begun = co_await image->begin_hold(user);
  if (!failed_with(begun, Code::busy) ||
      user.token.guest.credential.kind != Credential::Kind::needless)
    co_return begun;
  const LeaseRecord& lease = image->lease_holder().lease().record();
  // It runs all the same, and remembers what it reads.
  const bool boots_beside_a_writer =
      user.token.program == Program::guest && is_being_written(lease, image->context().registry);
  image->lease_holder().holds().amend(user, [&](GuestState& next) {
    if (boots_beside_a_writer) note_reading(next.credential, lease.tenure);
    next.owes_its_hold = ArrivalWatch::is_worth_waiting(lease, image->context());
  });
  image->watch_for_arrivals();
  co_return begun;
}

Task<> note_arrival(Handle& handle) {
  User& user = handle.user();
  const GuestState& guest = user.token.guest;
  if (guest.has_held || !guest.credential.names_a_hold()) co_return;
  const std::shared_ptr<Image> image = handle.image().shared_from_this();
  const bool has_a_source = handle.is_being_handed_here() || handle.is_held_for(Access::exclusive);
  // Between hosts the handoff decides, so that to cancel it keeps a left-over target off the file.
  if (has_a_source && !image->is_writer()) co_return;
  image->lease_holder().holds().amend(user, [](GuestState& next) { next.owes_its_hold = true; });
  if (handle.is_suspended()) co_return;
  image->watch_for_arrivals();
  if (has_a_source) co_return;
  ImageContext& context = image->context();
  const Result<FileRecords> records = co_await read_file(context.session, image->id());
  if (records && ArrivalWatch::is_left_to(user, image->users(), records->lease, context))
    (void)co_await image->begin_hold(user);  // else the watch or its first change does
}

void extend_hold(Handle& handle) {
  if (!handle.token().guest.is_holding || handle.is_suspended()) return;
  handle.user().has_changed = true;
  handle.note_lease();
}

Task<Status> end_hold(Handle& handle) {
  if (handle.is_suspended() || !handle.token().guest.is_holding) co_return ok();
  const std::shared_ptr<Image> image = handle.image().shared_from_this();
  image->lease_holder().holds().note_unlock(handle.user());
  co_return co_await image->lease_holder().settle();
}

Task<> go_on(Handle& handle) {
  User& user = handle.user();
  if (!user.token.guest.is_holding) co_return;
  const std::shared_ptr<Image> image = handle.image().shared_from_this();
  Holds& holds = image->lease_holder().holds();
  holds.draw(user);
  holds.block_changes();
  if (!handle.is_suspended()) (void)co_await image->hold_keeper().renew(user);
  if (!guard("failed_ticket_is_owed")) holds.amend(user, [](GuestState& next) { next.drawn = {}; });
}

void note_reader_lease(Handle& handle) {
  if (!handle.token().guest.credential.is_a_guests()) return;
  Image& image = handle.image();
  const Tenure next_tenure{image.lease_holder().written_in().value + 1};
  for (User* user : image.users().of_the_same_guest(handle.user()))
    user->amend([=](Token& next) { next.unseen_from = next_tenure; });
}

void give_to_a_save(Handle& handle) {
  if (!handle.token().guest.is_holding || !guard("saves_ticket_ends_at_the_next_write")) return;
  Image& image = handle.image();
  for (User* user : image.users().of_the_same_guest(handle.user()))
    user->amend([](Token& next) { next.is_given_to_a_save = true; });
  image.lease_holder().holds().block_changes();
}

void keep_ticket(Handle& handle) {
  handle.image().lease_holder().holds().amend(handle.user(), [](GuestState& next) {
    const Ticket last = next.credential.ticket;
    if (next.has_held && next.drawn == Ticket{} && last != Ticket{}) next.drawn = {last.value + 1};
  });
}

void set_links(Handle& handle, const std::vector<LinkHash>& links) {
  if (links.empty()) return;
  handle.image().lease_holder().holds().amend(handle.user(), [&](GuestState& next) {
    next.links = {};
    std::copy_n(links.begin(), std::min(links.size(), next.links.size()), next.links.begin());
  });
}

Task<Status> publish(Handle& handle) {
  CO_TRY(handle.check_awake());
  User& user = handle.user();
  const GuestState guest = user.token.guest;
  const std::pair due(guest.credential.ticket, guest.links);
  const bool has_gone_on = guest.is_holding && guest.drawn != Ticket{};
  if (due.first == Ticket{} || due.second == LinkHashes{} || due == user.published || has_gone_on)
    co_return ok();
  const std::shared_ptr<Image> image = handle.image().shared_from_this();
  if (guest.is_holding) CO_TRY(co_await image->hold_keeper().bring_forward(user));
  CO_TRY(co_await image->lease_holder().publish_links(due.first, due.second));
  if (!guest.is_holding || image->lease_holder().lease().record().ticket == due.first)
    user.published = due;
  co_return ok();
}

void offer_links(Handle& handle, const std::vector<LinkHash>& had) {
  for (User* user : handle.image().users().of_the_same_guest(handle.user())) {
    for (const LinkHash link : had) {
      std::erase(user->links, link);
      if (user->links.size() == max_links_of_a_target) user->links.erase(user->links.begin());
      user->links.push_back(link);
    }
  }
}

Task<Result<bool>> match_links(Handle& handle) {
  CO_TRY(handle.check_awake());
  const User& user = handle.user();
  const GuestState& guest = user.token.guest;
  if (!guest.awaits_its_first_hold()) co_return true;
  const std::shared_ptr<Image> image = handle.image().shared_from_this();
  ImageContext& context = image->context();
  CO_ASSIGN(const FileRecords records, co_await read_file(context.session, image->id()));
  const LeaseRecord& lease = records.lease;
  if (!guest.awaits_its_first_hold()) co_return true;
  const Credential latest = of_the_latest_hold(lease, context);
  const bool is_news =
      has_any_link(lease, user.links) && !is_of_the_latest_hold(guest.credential, lease);
  show(handle, is_news ? latest : latest.replaced_by(guest.credential));
  // So that nobody else takes the file at the switchover. The ticket does without that.
  if (is_news && is_being_written(lease, context.registry) && !successor_of(lease, context))
    (void)co_await image->lease_holder().name_successor(context.session.self(), false);
  co_return !guest.credential.is_missing();
}

bool has_a_successor(Handle& handle) {
  Image& image = handle.image();
  const GuestState& guest = handle.token().guest;
  if (!guest.has_held) return guest.credential.names_a_hold() && !handle.user().has_no_source;
  return guest.is_holding && successor_of(image.lease_holder().lease().record(), image.context());
}

bool may_have_an_untold_target(Handle& handle) {
  Image& image = handle.image();
  const LeaseRecord& lease = image.lease_holder().lease().record();
  return is_of_the_latest_hold(handle.token().guest.credential, lease) &&
         lease.links != LinkHashes{} && !successor_of(lease, image.context());
}

}  // namespace atsfs::tickets
