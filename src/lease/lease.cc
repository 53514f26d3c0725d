#include "lease/lease.h"

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "lease/successor.h"

namespace atsfs {
namespace {

// P5 allows a minute beyond the stale window. The other half is for the takeover itself.
constexpr Duration successor_wait_after_takeover = 30s;
// A guest is waiting for its source to let go, and a source that is well has done so by then.
constexpr Duration prompt_release = 250ms, look_for_prompt_release = 4ms;

}  // namespace

Lease::Lease(LeaseContext& context, FileId file)
    : context_(context),
      session_(context.session),
      file_(file),
      claim_(context.session, context.geometry().lease(file.index)) {}

bool Lease::is_ours(const LeaseRecord& lease) const {
  return is_generation(lease, file_) && lease.writer == session_.self();
}

void Lease::note_hold(LeaseRecord& lease) const {
  lease.earlier_hold = lease.last_hold_by_other_than(host_tag());
  lease.last_held_in = lease.tenure;
  lease.last_holder = host_tag();
}

Task<Result<bool>> Lease::create(std::span<const uint8_t> bytes) {
  ATSFS_ASSERT(!is_held());
  CO_TRY(claim_.adopt(bytes));
  ATSFS_ASSERT(!claim_->in_use && claim_->generation + 1 == file_.generation);
  LeaseRecord fresh{.generation = file_.generation,
                    .in_use = true,
                    .writer = session_.self(),
                    .tenure = claim_->tenure + 1};
  note_hold(fresh);
  Result<bool> won = co_await claim_.try_write(fresh);
  in_doubt_ |= !won;
  CO_TRY(won);
  standing_.writer = is_ours(record());
  tenure_ = fresh.tenure;
  co_return standing_.writer;
}

Task<Status> Lease::adopt() {
  ATSFS_ASSERT(!is_held());
  const Status loaded = co_await claim_.load();
  in_doubt_ |= !loaded;
  if (!loaded || !is_generation(record(), file_)) co_return loaded;
  const Incarnation self = session_.self();
  standing_ = {.writer = is_ours(record()),
               .reader = claim_->readers[self.slot.value] == reader_mark(self.number)};
  tenure_ = claim_->tenure;
  co_return ok();
}

// Whether a reader's mark is current, or a named host is back, can be told only from slots that
// were read after the record.
Task<Status> Lease::load_with_its_hosts(Purpose purpose) {
  CO_TRY(co_await claim_.load());
  Registry& registry = context_.registry;
  if (purpose != Purpose::read && !is_all_zeros(claim_->readers))
    CO_TRY(co_await registry.refresh());
  for (Incarnation host : {claim_->writer, claim_->successor}) {
    if (host != session_.self()) CO_TRY(co_await registry.refresh(host));
  }
  if (claim_->successor && registry.has_ended(claim_->successor))
    CO_TRY(co_await registry.refresh());
  co_return ok();
}

// A guest is judged before its claim, which would cost the last holder its ticket and its resume.
std::optional<Ruling> Lease::rule_on_bid(const LeaseRecord& lease, const Claimant& claimant) const {
  if (!claimant.bid) return Ruling::admit;
  const GuestState guest = claimant.bid->as_shown_to(lease);
  Holder holder = Holder::nobody;
  if (lease.writer != session_.self() && is_being_written(lease, context_.registry)) {
    const bool may_ask =
        is_of_the_latest_hold(guest.credential, lease) && !lease.is_locked && !claimant.is_hurried;
    holder = may_ask ? Holder::its_source : Holder::other;
  }
  auto if_written_in = [&](Tenure tenure) {
    return rule_on(proof_of(guest, lease, tenure, context_.lineage.history), holder);
  };
  if (claimant.written && claimant.written->when_last_held_in == lease.last_held_in)
    return if_written_in(claimant.written->in);
  const Ruling at_worst = if_written_in(lease.last_held_in);
  if (is_a_refusal(at_worst) && !is_a_refusal(if_written_in({}))) return std::nullopt;
  return at_worst;
}

// A writer watches only a lease that names a successor. The ticket is right enough to that name.
void Lease::ask_for(LeaseRecord& lease) const {
  if (lease.successor != session_.self() || !lease.awaits_release) {
    const uint32_t handoffs = lease.handoffs;
    atsfs::name_successor(lease, session_.self(), true, context_);
    lease.handoffs = handoffs;
    context_.notices.post(file_);
  }
  lease.is_asked_for = true;
}

Task<Result<Lease::Attempt>> Lease::attempt(Purpose purpose, const Claimant& claimant) {
  ATSFS_ASSERT(!is_foreground_writer() && !(is_writer() && purpose == Purpose::tidy));
  const bool was_in_doubt = in_doubt_;
  CO_TRY(co_await load_with_its_hosts(purpose));
  const uint64_t judged = claim_.version();
  Attempt outcome;
  CO_TRY(co_await claim_.update([&](LeaseRecord& next) -> Result<Decision> {
    if (!is_generation(next, file_)) return fail(file_is_gone());
    note_writers_end(next);
    if (next.is_protected && purpose != Purpose::read && purpose != Purpose::tidy)
      return fail(file_is_protected());
    const bool is_judged = purpose == Purpose::read || claim_.version() == judged;
    const auto found = find_obstacle(next, purpose, context_, claimant);
    const std::optional<Ruling> ruling = rule_on_bid(next, claimant);
    if (ruling && is_a_refusal(*ruling)) return fail(explain(*ruling));
    if (ruling == Ruling::ask) ask_for(next);
    outcome = {.obstacle = found,
               .is_only_tidying = found && next.background && found->host == next.writer,
               .is_asked_to_go = ruling == Ruling::ask};
    const bool may_have_been_replaced = (purpose == Purpose::write || purpose == Purpose::lock) &&
                                        is_unreleased(next) && !claimant.has_checked_the_name &&
                                        guard("claim_checks_an_ended_writers_name");
    if (!found && may_have_been_replaced) outcome.lack = Attempt::Lack::a_checked_name;
    if (!ruling) outcome.lack = Attempt::Lack::the_root_page;
    outcome.has_won = !found && is_judged && outcome.lack == Attempt::Lack::nothing;
    if (!outcome.has_won) return next == record() ? Decision::leave : Decision::write;
    enter(next, purpose, claimant);
    // From here on no failure, not even a miscompare, proves that the claim lost.
    if (guard("failed_claim_is_undone")) in_doubt_ = true;
    return Decision::write;
  }));
  if (!outcome.has_won) co_return outcome;
  in_doubt_ = was_in_doubt;
  if (purpose == Purpose::read) {
    standing_.reader = true;
  } else {
    standing_.writer = true;
    standing_.background = claim_->background;
    tenure_ = claim_->tenure;
  }
  co_return outcome;
}

void Lease::enter(LeaseRecord& next, Purpose purpose, const Claimant& claimant) const {
  const Incarnation self = session_.self();
  if (purpose == Purpose::read) {
    next.readers[self.slot.value] = reader_mark(self.number);
    if (next.last_holder != host_tag()) {
      next.last_sharing = {host_tag(), next.last_sharing.count + 1};
    }
    return;
  }
  if (!standing_.writer) ++next.tenure;
  next.is_abandoned = purpose == Purpose::tidy && is_unreleased(next);
  next.writer = self;
  next.background = purpose == Purpose::tidy;
  next.is_locked = purpose == Purpose::lock;
  if (next.background) return;
  const bool is_source = next.last_holder == host_tag();
  note_hold(next);
  if (claimant.bid) {
    make_latest(next, claimant.bid->guest.drawn);
  } else if (next.ticket != claimant.kept) {
    make_latest(next, {});
  }
  next.was_free_when_named = next.is_asked_for = false;
  const Incarnation successor = successor_of(next, context_);
  // A source that takes its image back may only have been restarted, and still be migrating.
  next.taken_back =
      is_source && successor && successor != self && guard("name_outlives_a_resumption");
  if (!next.taken_back) forget_successor(next);
  next.readers = {};
  if (standing_.reader) next.readers[self.slot.value] = reader_mark(self.number);
}

// A takeover stands in for the release. The sweep that follows it comes here, if nobody is sooner.
void Lease::note_writers_end(LeaseRecord& lease) const {
  if (!lease.awaits_release || !context_.registry.has_ended(lease.writer)) return;
  reached("name_outlived_its_source");
  keep_for_successor(
      lease, guard("takeover_counts_as_release") ? successor_wait_after_takeover : 0s, context_);
}

// A release that rested on an outdated copy could not have won, so this host would still tell a
// mender that it holds the lease. This one outranks every copy, and is never sent.
static void disown_damaged(HostSession& session, Sector address, const LeaseRecord& kept) {
  DamageWatch* const watch = session.damage_watch();
  if (!watch || !guard("damaged_lease_is_disowned")) return;
  SectorBytes bytes;
  encode(kept, session.geometry(), address, {UINT64_MAX, session.self()}, bytes);
  watch->end(address, watch->begin(address, bytes), {});
}

// Takes out of the record whatever it shows of this host beyond `keep`.
template <typename Also>
Task<Status> Lease::withdraw(Standing keep, Also also) {
  ATSFS_ASSERT(!keep.writer || standing_.writer);
  const SlotIndex slot = session_.self().slot;
  auto decide = [&](LeaseRecord& next) {
    if (!is_generation(next, file_)) return Decision::leave;
    const bool unmark = !keep.reader && std::exchange(next.readers[slot.value], 0) != 0;
    if (!is_ours(next)) return unmark ? Decision::write : Decision::leave;
    also(next);
    // Also in a lease that was mended as held after its writer had become a reader.
    if (keep.reader && !keep.writer &&
        (standing_.writer || guard("reader_stays_in_a_mended_lease")))
      next.readers[slot.value] = reader_mark(session_.self().number);
    if (!keep.writer) next.writer = {};
    next.background = keep.writer && keep.background;
    return Decision::write;
  };
  const Status status = co_await claim_.update(decide);
  // Nobody can take a damaged lease, so there is nothing more to give back.
  if (!failed_with(status, Code::damaged)) CO_TRY(status);
  if (!status) {
    LeaseRecord kept = claim_.record();
    decide(kept);
    disown_damaged(session_, context_.geometry().lease(file_.index), kept);
    awaits_its_mending_ = session_.damage_watch() && guard("mended_lease_is_released_again");
  }
  standing_ = keep;
  are_tickets_in_doubt_ &= keep.writer;
  co_return ok();
}

Task<Status> Lease::release(bool tidy_due, bool stay_reader, bool has_root, Amendment tickets) {
  ATSFS_ASSERT(standing_.writer);
  co_return co_await withdraw({.reader = stay_reader}, [=, this](LeaseRecord& next) {
    if (next.awaits_release) keep_for_successor(next, successor_wait, context_);
    if (!next.background) tickets(next);
    next.tidy_due = tidy_due;
    next.has_root |= has_root;
  });
}

Task<Status> Lease::unshare() {
  ATSFS_ASSERT(!standing_.writer);
  return withdraw({}, [](LeaseRecord&) {});
}

Task<Status> Lease::end_doubt() {
  Status loaded = co_await claim_.load();
  if (!failed_with(loaded, Code::damaged)) CO_TRY(loaded);
  awaits_its_mending_ |= !loaded && session_.damage_watch();
  if (loaded) CO_TRY(co_await withdraw(standing_, [](LeaseRecord&) {}));
  in_doubt_ = false;
  context_.tidy_queue.add(file_);  // a create that won has left an orphan
  co_return ok();
}

Task<> Lease::doubt_if_mended() {
  const Sector address = context_.geometry().lease(file_.index);
  SectorBytes bytes;
  const Status read = co_await session_.read(address, bytes, Lane::metadata);
  if (read && is_record_of(bytes, context_.geometry(), address))
    in_doubt_ |= std::exchange(awaits_its_mending_, false);
}

Task<Status> Lease::destroy() {
  ATSFS_ASSERT(standing_.writer);
  CO_TRY(co_await claim_.update([&](LeaseRecord& next) {
    if (!is_ours(next)) return Decision::leave;
    next = {.generation = next.generation, .tenure = next.tenure};
    return Decision::write;
  }));
  standing_ = {};
  co_return ok();
}

template <typename Amend>
Task<Status> Lease::amend(Amend change) {
  ATSFS_ASSERT(standing_.writer);
  auto decide = [&](LeaseRecord& next) -> Result<Decision> {
    if (!is_ours(next)) return session_.fence("another host has taken a lease that this one held");
    change(next);
    return Decision::write;
  };
  co_return co_await claim_.update(decide);
}

Task<Status> Lease::note_lock() {
  ATSFS_ASSERT(is_foreground_writer());
  if (claim_->is_locked) co_return ok();
  co_return co_await amend([](LeaseRecord& next) { next.is_locked = true; });
}

Task<Status> Lease::forget_lock() {
  ATSFS_ASSERT(is_foreground_writer());
  return amend([](LeaseRecord& next) { next.is_locked = false; });
}

bool Lease::needs(const Amendment& tickets) const {
  LeaseRecord next = record();
  tickets(next);
  return are_tickets_in_doubt_ || next != record();
}

Task<Status> Lease::amend_tickets(Amendment tickets) {
  ATSFS_ASSERT(is_foreground_writer());
  const Status amended = co_await amend(tickets);
  are_tickets_in_doubt_ = !amended;
  co_return amended;
}

Task<Status> Lease::raise_reuse_count() {
  CO_TRY(co_await claim_.load());  // or an earlier outdate_views() could pass for this
  co_return co_await amend([](LeaseRecord& next) { ++next.reuse_count; });
}

Task<Status> Lease::renew(bool has_root) {
  CO_TRY(co_await amend([=](LeaseRecord& next) {
    ++next.tenure;
    next.has_root |= has_root;
  }));
  tenure_ = claim_->tenure;
  co_return ok();
}

Task<Status> Lease::record_root() {
  Claim<LeaseRecord> own_copy = claim_;
  Status status = co_await own_copy.update([&](LeaseRecord& next) {
    if (!is_generation(next, file_)) return Decision::leave;
    return std::exchange(next.has_root, true) ? Decision::leave : Decision::write;
  });
  // Nobody can open a file whose lease is damaged.
  if (!failed_with(status, Code::damaged)) CO_TRY(status);
  root_is_recorded_ = true;
  co_return ok();
}

Task<Status> Lease::name_successor(Incarnation successor, bool with_release) {
  auto decide = [&](LeaseRecord& next) -> Result<Decision> {
    if (!is_generation(next, file_)) return fail(file_is_gone());
    const bool is_anothers_to_release =
        next.last_holder != host_tag() && guard("only_the_holder_hands_off");
    if (with_release && is_anothers_to_release) {
      return fail(Code::busy,
                  "another host holds this image, or held it last; run the handoff there (see "
                  "'atsfs ls'), or add --name-only");
    }
    const Incarnation named = successor_of(next, context_);
    const bool replaces = successor && successor != named && next.last_holder != host_tag();
    if (replaces && may_have_arrived_unseen(next, context_)) {
      return fail(
          Code::busy,
          "{} is the successor, and the guest may have moved there without writing yet; end its "
          "old QEMU on {}, or use --cancel if that migration failed",
          context_.registry.name_of(named), context_.registry.name_of(next.writer));
    }
    if (successor) {
      atsfs::name_successor(next, successor, !with_release, context_);
    } else {
      atsfs::cancel_successor(next, context_);
    }
    return Decision::write;
  };
  CO_TRY(co_await claim_.load_and_update(decide));
  if (!claim_->awaits_release || standing_.writer) co_return ok();
  // The writer may have ended unknown to us, and the sweep have been here already.
  CO_TRY(co_await context_.registry.refresh(claim_->writer));
  if (context_.registry.has_ended(claim_->writer)) context_.tidy_queue.add(file_);
  co_return ok();
}

Task<Status> Lease::cancel_successor(Incarnation successor) {
  co_return co_await claim_.load_and_update([&](LeaseRecord& next) {
    // A later life of one that has ended would inherit its name.
    const Incarnation named = successor_of(next, context_);
    const bool is_meant = named ? named == successor : bool(next.successor);
    if (!is_generation(next, file_) || !is_meant) return Decision::leave;
    atsfs::cancel_successor(next, context_);
    return Decision::write;
  });
}

Task<Status> Lease::publish_links(Ticket ticket, LinkHashes links) {
  co_return co_await claim_.load_and_update([&](LeaseRecord& next) {
    if (!is_generation(next, file_) || next.ticket != ticket) return Decision::leave;
    return std::exchange(next.links, links) == links ? Decision::leave : Decision::write;
  });
}

Task<Status> Lease::note_sharing() {
  CO_TRY(co_await load_with_its_hosts(Purpose::read));
  co_return co_await claim_.update([&](LeaseRecord& next) {
    if (!is_generation(next, file_) || !may_await_a_resume(next, context_.registry))
      return Decision::leave;
    next.last_sharing = {host_tag(), next.last_sharing.count + 1};
    next.is_abandoned = false;  // once is enough
    return Decision::write;
  });
}

Task<Result<bool>> Lease::has_other_readers() {
  if (is_all_zeros(claim_->readers)) co_return false;
  CO_TRY(co_await claim_.load());
  CO_TRY(co_await context_.registry.refresh());
  if (find_other_reader(record(), context_.registry, session_.self())) co_return true;
  // A reader that has ended may have passed its mark on since the record was read.
  const auto judged = claim_->readers;
  CO_TRY(co_await claim_.load());
  co_return claim_->readers != judged;
}

Contest::Contest(LeaseContext& context, FileId file, Purpose purpose, Claimant claimant,
                 Duration deadline, Duration last_resort)
    : context_(context),
      file_(file),
      purpose_(purpose),
      claimant_(claimant),
      deadline_(deadline),
      last_resort_(last_resort),
      began_(context.session.runtime().now()),
      backoff_(context.session, 1ms, 50ms) {}

// Only a need lets a silent host be taken over.
bool Contest::is_a_need() const {
  if (purpose_ == Purpose::tidy || !guard("lease_is_a_need")) return false;
  return purpose_ != Purpose::read || !guard("reader_lease_is_no_need");
}

bool Contest::waits_beyond_deadline(const Lease::Attempt& lost) const {
  if (!lost.obstacle) return true;
  const bool awaits_tidier = lost.is_only_tidying && purpose_ != Purpose::tidy;
  if (claimant_.is_hurried) return awaits_tidier;
  const bool awaits_source = lost.is_asked_to_go && guard("successor_waits_for_its_source");
  // No lock has kept its guest from booting, and to that a refusal would be a failed disk.
  const bool awaits_takeover = claimant_.may_be_a_new_guest() &&
                               context_.registry.has_missed_a_beat(lost.obstacle->host) &&
                               guard("new_guest_outwaits_a_silent_host");
  const bool awaits_lapse = lost.obstacle->is_a_dead_sources_name && purpose_ == Purpose::write &&
                            claimant_.may_be_a_new_guest() && runs_a_guest(claimant_.program) &&
                            guard("new_guest_outwaits_a_name");
  // QEMU asks for its lock once, and stays paused if that fails.
  const bool awaits_its_sources_end =
      claimant_.program == Program::incoming_guest && claimant_.bid &&
      claimant_.bid->guest.awaits_its_first_hold() &&
      claimant_.bid->guest.credential.names_a_hold() && purpose_ == Purpose::lock &&
      context_.registry.has_missed_a_beat(lost.obstacle->host);
  return awaits_tidier || awaits_source || awaits_takeover || awaits_lapse ||
         awaits_its_sources_end;
}

Task<Status> Contest::await_next_attempt(Lease::Attempt lost) {
  ATSFS_ASSERT(!lost.has_won);
  const std::optional<Obstacle>& found = lost.obstacle;
  if (found && is_a_need()) {
    CO_ASSIGN(const bool has_ended, co_await context_.registry.need_and_await(found->host));
    if (has_ended && !context_.has_passed(last_resort_)) co_return ok();
  }
  const bool gives_up =
      waits_beyond_deadline(lost) ? context_.has_passed(last_resort_) : is_last_attempt_;
  if (found && gives_up) {
    co_return fail(Code::busy, "{} is {} this file; see 'atsfs ls'",
                   context_.registry.name_of(found->host), found->doing);
  }
  if (context_.closing || gives_up) {
    co_return fail(Code::not_ready, "the file's lease keeps changing; try again");
  }
  reached("waited_for_lease");
  if (lost.is_asked_to_go) {
    HostSession& session = context_.session;
    if (session.runtime().now() < began_ + prompt_release)
      co_return co_await session.sleep(look_for_prompt_release);
    if (guard("successor_posts_its_notice"))
      context_.notices.post(file_);  // it may have missed the first
  }
  co_return co_await backoff_.pause();
}

}  // namespace atsfs
