#include "lease/lease.h"

#include "base/hooks.h"
#include "lease/stranded_guests.h"

namespace atsfs {
namespace {

constexpr Duration successor_wait = 60s;
// P5 allows a minute beyond the stale window. The other half is for the takeover itself.
constexpr Duration successor_wait_after_takeover = 30s;
// A guest is waiting for its source to let go, and a source that is well has done so by then.
constexpr Duration prompt_release = 250ms, look_for_prompt_release = 4ms;

void forget_successor(LeaseRecord& lease) {
  lease.successor = {};
  lease.successor_deadline = 0;
  lease.awaits_release = lease.taken_back = false;
  lease.is_name_only = lease.awaits_source = lease.is_asked_for = false;
}

HostTag tag_of(const LeaseContext& context, Incarnation host) {
  return tag_of_host(context.geometry(), context.registry.peer(host.slot).record.name);
}

// A target that is still waiting may be used for the next attempt. `cancelled_for` is a host's tag
// XOR the count that its cancellation replaced, so any other tag gives a number far above any
// count.
void undo_cancellation(LeaseRecord& lease, HostTag named) {
  const uint32_t replaced = lease.cancelled_for.value ^ named.value;
  lease.last_cancellation = std::min(lease.last_cancellation, replaced);
}

// No new name undoes this. The name stays, for the next attempt.
void cancel_for_good(LeaseRecord& lease) {
  lease.last_cancellation = ++lease.handoffs;
  lease.cancelled_for = {};
}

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
  lease.earlier_arrival = lease.last_arrival_on_other_than(host_tag());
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

// Whether a reader's mark is current, or a stranded guest has ended, can be told only from slots
// that were read after the record.
Task<Status> Lease::load_with_its_hosts(Purpose purpose) {
  CO_TRY(co_await claim_.load());
  if (purpose != Purpose::read && (lists_an_ended_guest() || !is_all_zeros(claim_->readers))) {
    CO_TRY(co_await context_.registry.refresh());
  }
  for (Incarnation host : {claim_->writer, claim_->successor}) {
    if (host != session_.self()) CO_TRY(co_await context_.registry.refresh(host));
  }
  co_return ok();
}

Task<Result<Lease::Attempt>> Lease::attempt(Purpose purpose, Claimant claimant) {
  ATSFS_ASSERT(!is_foreground_writer() && !(is_writer() && purpose == Purpose::tidy));
  const bool was_in_doubt = in_doubt_;
  CO_TRY(co_await load_with_its_hosts(purpose));
  const uint64_t judged = claim_.version();
  Attempt outcome;
  CO_TRY(co_await claim_.update([&](LeaseRecord& next) -> Result<Decision> {
    if (!is_generation(next, file_)) return fail(file_is_gone());
    bool has_news = note_writers_end(next);
    const auto found =
        find_obstacle(next, purpose, context_.registry, session_.self(), host_tag(), claimant);
    const bool asks = may_ask_for(next, context_.registry, session_.self(), claimant);
    if (asks) has_news |= !std::exchange(next.is_asked_for, true);
    outcome = {.has_won = !found && (purpose == Purpose::read || claim_.version() == judged),
               .obstacle = found,
               .is_only_tidying = found && next.background && found->host == next.writer,
               .is_asked_to_go = asks};
    if (!outcome.has_won) return has_news ? Decision::write : Decision::leave;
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

void Lease::enter(LeaseRecord& next, Purpose purpose, Claimant claimant) const {
  const Incarnation self = session_.self();
  if (purpose == Purpose::read) {
    next.readers[self.slot.value] = reader_mark(self.number);
    if (next.last_holder != host_tag() && session_.has(Feature::handoffs)) {
      next.last_sharing = {host_tag(), next.last_sharing.count + 1};
    }
    return;
  }
  if (!standing_.writer) ++next.tenure;
  if (session_.has(Feature::stale_guests)) note_guests(next, purpose, claimant);
  next.is_abandoned = purpose == Purpose::tidy && session_.has(Feature::handoffs) &&
                      (next.is_abandoned || (next.writer && !next.background));
  next.writer = self;
  next.background = purpose == Purpose::tidy;
  next.is_locked = purpose == Purpose::lock;
  if (next.background) return;
  note_hold(next);
  next.last_arrival = std::max(next.last_arrival, arrival_of(next, self, claimant));
  next.awaits_release |= is_late_source(next, context_.registry, self, claimant);
  next.awaits_source = next.is_asked_for = false;
  // A source that takes its image back may only have been restarted, and still be migrating.
  next.taken_back = next.successor != self && has_successor(next, context_.registry) &&
                    guard("name_outlives_a_resumption");
  if (!next.taken_back) forget_successor(next);
  next.readers = {};
  if (standing_.reader) next.readers[self.slot.value] = reader_mark(self.number);
}

// For a claim of the writer lease, which has its tenure and has yet to replace the last hold.
void Lease::note_guests(LeaseRecord& lease, Purpose purpose, Claimant claimant) const {
  const Incarnation self = session_.self();
  forget_ended_guests(lease, file_, context_.registry, context_.geometry());
  if (lease.writer && lease.writer != self && !lease.background) strand_guest(lease);
  if (purpose == Purpose::tidy || !is_the_same_guests(lease, self, host_tag(), claimant)) return;
  if (lease.carried_on.last != lease.last_held_in) lease.carried_on.first = lease.last_held_in;
  lease.carried_on.last = lease.tenure;
}

// It counts as a handoff, so that descriptors from before it can be told from those after.
void Lease::note_cancellation(LeaseRecord& lease) const {
  const bool source_goes_on = lease.successor && lease.is_name_only && !lease.is_locked &&
                              lease.writer && !lease.background &&
                              lease.writer != lease.successor &&
                              context_.registry.is_answering(lease.writer);
  if (!source_goes_on || !session_.has(Feature::stale_guests)) return;
  lease.cancelled_for = {tag_of(context_, lease.successor).value ^ lease.last_cancellation};
  lease.last_cancellation = ++lease.handoffs;
}

void Lease::keep_for_successor(LeaseRecord& lease, Duration wait) const {
  // Our copy of its slot may still show the last life that was there.
  const Peer& peer = context_.registry.peer(lease.successor.slot);
  const bool is_its_own =
      peer.incarnation() == lease.successor || !guard("name_counts_its_own_beats");
  const uint64_t beats = is_its_own ? peer.record.beats : 0;
  lease.successor_deadline =
      std::max<uint64_t>(lease.successor_deadline, beats + wait / session_.beat_interval());
  lease.awaits_release = false;
}

// A takeover stands in for the release. The sweep that follows it comes here, if nobody is sooner.
bool Lease::note_writers_end(LeaseRecord& lease) const {
  if (!lease.awaits_release || !context_.registry.has_ended(lease.writer)) return false;
  reached("name_outlived_its_source");
  keep_for_successor(lease,
                     guard("takeover_counts_as_release") ? successor_wait_after_takeover : 0s);
  return true;
}

// Takes out of the record whatever it shows of this host beyond `keep`.
template <typename Also>
Task<Status> Lease::withdraw(Standing keep, Also also) {
  ATSFS_ASSERT(!keep.writer || standing_.writer);
  const SlotIndex slot = session_.self().slot;
  Status status = co_await claim_.update([&](LeaseRecord& next) {
    if (!is_generation(next, file_)) return Decision::leave;
    const bool unmark = !keep.reader && std::exchange(next.readers[slot.value], 0) != 0;
    if (!is_ours(next)) return unmark ? Decision::write : Decision::leave;
    also(next);
    if (!keep.writer) next.writer = {};
    next.background = keep.writer && keep.background;
    return Decision::write;
  });
  // Nobody can take a damaged lease, so there is nothing more to give back.
  if (!failed_with(status, Code::damaged)) CO_TRY(status);
  standing_ = keep;
  strands_a_guest_ &= keep.writer;
  co_return ok();
}

Task<Status> Lease::release(bool tidy_due, bool stay_reader, bool has_root) {
  ATSFS_ASSERT(standing_.writer);
  // Or the next holder would strike this host off on its old word.
  if (strands_a_guest_) CO_TRY(co_await context_.heartbeat.announce());
  co_return co_await withdraw({.reader = stay_reader}, [=, this](LeaseRecord& next) {
    const Incarnation self = session_.self();
    if (next.awaits_release) keep_for_successor(next, successor_wait);
    if (strands_a_guest_ && session_.has(Feature::stale_guests)) strand_guest(next);
    next.tidy_due = tidy_due;
    next.has_root |= has_root;
    if (stay_reader) next.readers[self.slot.value] = reader_mark(self.number);
  });
}

Task<Status> Lease::unshare() {
  ATSFS_ASSERT(!standing_.writer);
  return withdraw({}, [](LeaseRecord&) {});
}

Task<Status> Lease::end_doubt() {
  Status loaded = co_await claim_.load();
  if (!failed_with(loaded, Code::damaged)) CO_TRY(loaded);
  if (loaded) CO_TRY(co_await withdraw(standing_, [](LeaseRecord&) {}));
  in_doubt_ = false;
  context_.tidy_queue.add(file_);  // a create that won has left an orphan
  co_return ok();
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

Task<Status> Lease::note_running_on() {
  ATSFS_ASSERT(is_foreground_writer());
  if (claim_->is_locked || !session_.has(Feature::stale_guests)) co_return ok();
  co_return co_await amend(cancel_for_good);
}

Task<Status> Lease::note_running_on(Token guests, std::function<void(uint32_t)> tell) {
  if (!session_.has(Feature::stale_guests)) co_return ok();
  CO_TRY(co_await load_with_its_hosts(Purpose::read));
  co_return co_await claim_.update([&](LeaseRecord& next) {
    const bool is_free = next.background || context_.registry.has_ended(next.writer);
    // Its own lease may still be on its way out, and so may that of the source that it came from.
    const bool is_its_sources =
        guests.program == Program::incoming_guest && guests.is_yet_to_arrive();
    const bool is_anothers = !is_free && (next.is_locked || !(is_ours(next) || is_its_sources));
    if (!is_generation(next, file_) || is_anothers || !may_run_on(guests, next, host_tag()))
      return Decision::leave;
    tell(next.handoffs + 1);
    const uint32_t writers = writers_cancellation(next);
    cancel_for_good(next);
    if (!is_ours(next)) next.cancelled_for = {writers + 1};
    return Decision::write;
  });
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
    const bool replaces =
        successor && successor != next.successor && next.last_holder != host_tag();
    if (replaces && may_have_arrived_unseen(next, context_.registry)) {
      return fail(
          Code::busy,
          "{} is named, and the guest may have moved there without writing yet; end its old "
          "QEMU on {}, or use --cancel if that migration failed",
          context_.registry.name_of(next.successor), context_.registry.name_of(next.writer));
    }
    if (!successor) note_cancellation(next);
    if (successor) undo_cancellation(next, tag_of(context_, successor));
    forget_successor(next);
    next.successor = successor;
    // The minute also runs from now, since the writer may not live to release.
    const bool starts_the_wait = successor && guard("name_holds_from_the_handoff");
    if (starts_the_wait) keep_for_successor(next, successor_wait);
    next.awaits_release =
        successor && !next.background && !context_.registry.has_ended(next.writer);
    if (!session_.has(Feature::handoffs)) return Decision::write;
    next.handoffs += bool(successor);
    next.is_name_only = successor && !with_release;
    next.awaits_source = next.is_name_only && !next.awaits_release;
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
    // The next life of one that has ended could inherit its name.
    const bool is_meant = next.successor == successor ||
                          (next.successor && context_.registry.has_ended(next.successor));
    if (!is_generation(next, file_) || !is_meant) return Decision::leave;
    note_cancellation(next);
    forget_successor(next);
    return Decision::write;
  });
}

bool Lease::names_an_earlier_life(const LeaseRecord& lease) const {
  // Its ten minutes have begun anew with this life.
  const LeaseRecord inherited{
      .successor = session_.self(),
      .successor_deadline = uint64_t(successor_wait / session_.beat_interval())};
  return std::ranges::count(context_.earlier_lives, lease.successor) > 0 &&
         context_.registry.has_ended(lease.successor) &&
         !is_too_late_to_arrive(inherited, context_.registry, session_.self(),
                                session_.beat_interval()) &&
         guard("name_is_inherited_at_an_open");
}

Task<Status> Lease::inherit_name() {
  CO_TRY(co_await claim_.load_and_update([&](LeaseRecord& next) {
    if (!is_generation(next, file_) || !names_an_earlier_life(next)) return Decision::leave;
    const Peer& earlier = context_.registry.peer(next.successor.slot);
    const uint64_t used =
        earlier.incarnation() == next.successor ? earlier.record.beats : UINT64_MAX;
    next.successor_deadline -= std::min(next.successor_deadline, used);
    if (next.awaits_release) next.successor_deadline = successor_wait / session_.beat_interval();
    next.successor = session_.self();
    return Decision::write;
  }));
  context_.notices.post(file_);  // its writer has stopped watching
  co_return ok();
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

Task<Status> Lease::forget_stranded_guests() {
  CO_TRY(co_await context_.registry.refresh());
  CO_TRY(co_await load_with_its_hosts(Purpose::read));
  const Incarnation writer = claim_->writer;
  const bool has_ended = writer && context_.registry.has_ended(writer);
  co_return co_await claim_.update([&](LeaseRecord& next) {
    if (!is_generation(next, file_)) return Decision::leave;
    const bool is_yet_to_be_listed = has_ended && next.writer == writer && !next.background &&
                                     session_.has(Feature::stale_guests);
    if (!is_yet_to_be_listed && !next.has_stranded_guests()) return Decision::leave;
    if (is_yet_to_be_listed) abandon(next);
    next.stranded = {};
    return Decision::write;
  });
}

Task<Status> Lease::list_stranded_guest(std::optional<GuestsHold> guest) {
  co_return co_await claim_.load_and_update([&](LeaseRecord& next) {
    if (!is_generation(next, file_)) return Decision::leave;
    const auto before = next.stranded;
    if (guest) strand_guest(next, host_tag(), *guest);
    if (!guest) std::ranges::replace(next.stranded, Hold{host_tag(), left_over}, Hold{});
    return next.stranded == before ? Decision::leave : Decision::write;
  });
}

bool Lease::lists_an_ended_guest() const {
  if (!claim_->has_stranded_guests()) return false;
  LeaseRecord shortened = record();
  forget_ended_guests(shortened, file_, context_.registry, context_.geometry());
  return shortened.stranded != claim_->stranded;
}

Task<Status> Lease::strike_off_ended_guests() {
  // A holder's copy lacks a host that has listed itself since.
  if (!is_held() || !lists_an_ended_guest()) CO_TRY(co_await claim_.load());
  const uint64_t judged = claim_.version();
  CO_TRY(co_await context_.registry.refresh());
  co_return co_await claim_.update([&](LeaseRecord& next) {
    if (!is_generation(next, file_) || claim_.version() != judged) return Decision::leave;
    if (!forget_ended_writer(next, context_.registry, context_.geometry()) &&
        !lists_an_ended_guest())
      return Decision::leave;
    forget_ended_guests(next, file_, context_.registry, context_.geometry());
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
                 Duration deadline)
    : context_(context),
      file_(file),
      purpose_(purpose),
      claimant_(claimant),
      deadline_(deadline),
      last_resort_(context.deadline(context.session.patience())),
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
  const bool awaits_source = lost.is_asked_to_go && guard("successor_waits_for_its_source");
  // No lock has kept its guest from booting, and to that a refusal would be a failed disk.
  const bool awaits_takeover = claimant_.may_be_a_new_guest() &&
                               context_.registry.has_missed_a_beat(lost.obstacle->host) &&
                               guard("new_guest_outwaits_a_silent_host");
  const bool awaits_lapse = lost.obstacle->is_a_dead_sources_name && purpose_ == Purpose::write &&
                            claimant_.may_be_a_new_guest() && runs_a_guest(claimant_.program) &&
                            guard("new_guest_outwaits_a_name");
  return awaits_tidier || awaits_source || awaits_takeover || awaits_lapse;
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
