#include "image/image.h"

#include "base/hooks.h"
#include "claim/fencing.h"
#include "image/early_reads.h"

namespace atsfs {
namespace {

// Long enough for the kernel to tell the last holder's daemon of a close that has returned.
constexpr Duration lease_wait = 2s;
constexpr Duration look_for_a_neighbours_end = 20ms;
constexpr int max_refresh_attempts = 64;

Error superseded() { return explain(Verdict::written); }

// A handle that is being woken may hold the writer lease only for its changes, and is then no
// guest.
Purpose purpose_of(const User& user, Access access) {
  if (access == Access::shared) return Purpose::read;
  return user.is_suspended && user.token.access != access ? Purpose::write : Purpose::lock;
}

// Only a change can be the arrival of a guest with no locks.
Claimant claimant_of(const User& user, Purpose purpose) {
  const Token& token = user.token;
  Claimant claimant{.is_open_for_writing = token.is_open_for_writing,
                    .program = token.program,
                    .is_being_woken = user.is_suspended};
  if (purpose == Purpose::write)
    claimant.age = token.stage == Stage::fresh ? Claimant::Age::fresh : Claimant::Age::old;
  if (token.guest.is_holding) claimant.kept = token.guest.credential.ticket;
  return claimant;
}

bool lacks_its_hold(const User& user) {
  const GuestState& guest = user.token.guest;
  return guest.credential.is_a_guests() && !guest.is_holding && !user.is_suspended;
}

bool begins_a_hold(const User& user, Purpose purpose) {
  return (purpose == Purpose::write || purpose == Purpose::lock) && lacks_its_hold(user);
}

bool has_a_rival(const LeaseRecord& lease, const LeaseContext& context) {
  return lease.writer && !lease.background && lease.last_holder != context.host;
}

bool has_a_draft(const std::shared_ptr<Content>& content) {
  return content && content->map()->epochs().has_a_draft();
}

// Holds for the workers what each of their requests would hold on the core.
Task<> lend(std::shared_ptr<Image>, std::shared_ptr<Content>, std::shared_ptr<Shortcut> shortcut,
            std::optional<Pass> pass, std::optional<RangeLock::Ticket> share) {
  ATSFS_ASSERT(pass && share);
  if (!guard("discard_waits_for_workers")) share.reset();
  if (!guard("release_waits_for_workers")) pass.reset();
  co_await shortcut->returned();
  share.reset();
  pass.reset();
}

}  // namespace

Image::Image(ImageContext& context, FileId id)
    : context_(context),
      session_(context.session),
      id_(id),
      lease_holder_(context, id, users_),
      views_(context, id, lease_holder_),
      hold_keeper_(context, lease_holder_),
      watch_(context, id, lease_holder_, users_),
      arrival_watch_(*this, users_) {}

bool Image::is_writer() const {
  return lease_holder_.lease().is_writer() && lease_holder_.state() != ImageState::withdrawing;
}

bool Image::holds_nothing() const {
  const Lease& lease = lease_holder_.lease();
  return lease_holder_.state() == ImageState::unleased && !lease.is_in_doubt() &&
         !lease.awaits_its_mending();
}

std::optional<Pass> Image::try_read() {
  if (!session_.is_confirmed()) return std::nullopt;
  return lease_holder_.admit(&Admits::reads, Admission::Counts::otherwise);
}

std::optional<Pass> Image::try_change(const User& user) {
  if (!user.has_changed || !user.is_clear || !content()->is_touched() || !session_.is_confirmed() ||
      has_a_draft(content())) {
    return std::nullopt;
  }
  return lease_holder_.admit(&Admits::changes, Admission::Counts::as_a_change);
}

std::shared_ptr<Shortcut> Image::shortcut(const User& user) {
  if (session_.device().workers() == 0 || !session_.fencing().allows_workers() || user.is_suspended)
    return nullptr;
  if (refuses_reads(user) || user.reads_its_former_disk() || has_a_draft(content())) return nullptr;
  std::optional<Pass> pass = user.token.has_changed ? try_change(user) : std::nullopt;
  const auto reach = pass ? Shortcut::Reach::reads_and_writes : Shortcut::Reach::reads;
  if (!pass) pass = try_read();
  if (!pass) return nullptr;

  std::shared_ptr<Shortcut> shortcut = content()->shortcuts().of(user);
  if (shortcut && shortcut->reach() == reach && shortcut->knows_the_volume()) return shortcut;
  std::optional<RangeLock::Ticket> share = content()->try_share_everything();
  if (!share) return nullptr;
  shortcut = std::make_shared<Shortcut>(context_, *content(), reach);
  content()->shortcuts().replace(user, shortcut);
  session_.background().spawn(
      lend(shared_from_this(), content(), shortcut, std::move(pass), std::move(share)));
  return shortcut;
}

void Image::recall_shortcut(const User& user) {
  if (content()) content()->shortcuts().recall(user);
}

void Image::remove_user(User& user) {
  lease_holder_.holds().note_leaving(user);
  recall_shortcut(user);
  users_.remove(user);
}

Task<Result<std::optional<View>>> Image::view() {
  CO_TRY(co_await session_.confirmed());
  CO_TRY(co_await lease_holder_.await_reading());
  co_return co_await views_.get();
}

bool Image::is_bad(const GuestState& guest, const LeaseRecord& lease, Tenure written_in) const {
  return !guest.is_holding &&
         proof_of(guest, lease, written_in, context_.lineage.history) == Proof::bad;
}

bool Image::has_moved_on(const Token& token, const View& view) const {
  const LeaseRecord& lease = *view.basis;
  const Finding disk{.last_written_in = view.content->root().last_writers_tenure,
                     .being_written_in = has_a_rival(lease, context_) ? lease.tenure : Tenure{},
                     .last_writer = view.content->root().last_writer};
  // Guests with no locks may share a template that they have opened for writing.
  if (token.guest.credential.kind == Credential::Kind::needless)
    return is_bad(token.guest, lease, view.written_in);
  if (token.guest.credential.is_a_guests())
    return is_bad(token.guest, lease, std::max(disk.last_written_in, disk.being_written_in));
  return judge(token, disk, Occasion::read) != Verdict::go_on;
}

Task<Result<bool>> Image::has_overtaken(Token token) {
  CO_ASSIGN(const std::optional<View> seen, co_await view());
  if (seen) co_return has_moved_on(token, *seen);
  if (!try_read()) co_return fail(lease_is_changing());
  if (token.guest.credential.is_a_guests()) co_return has_outdated(token.guest);
  co_return judge(token, finding(), Occasion::lease) != Verdict::go_on;
}

bool Image::refuses_reads(const User& user) const {
  const GuestState& guest = user.token.guest;
  if (content() && reads_a_changed_base(user.token, lease_holder_.written_in())) return true;
  if (guest.is_holding || !user.reads_only_its_own()) return false;
  if (user.is_superseded()) return true;
  return guest.credential.names_a_hold() && !lease_holder_.is_viewed() && content() &&
         has_outdated(guest);
}

bool Image::has_outdated(const GuestState& guest) const {
  return is_bad(guest, lease_holder_.with_ended_holds(), lease_holder_.written_in());
}

Tenure Image::latest_possible_writer() const {
  const LeaseRecord& lease = lease_holder_.basis();
  const bool is_anothers =
      lease.writer != session_.self() && is_being_written(lease, context_.registry);
  return is_anothers ? lease.tenure : lease_holder_.written_in();
}

Task<Status> Image::refresh(const EarlierRound* earlier) {
  CO_TRY(co_await session_.confirmed());
  if (lease_holder_.lease().is_held()) CO_TRY(co_await session_.vouch_for(session_.moment()));
  for (int attempt = 0; attempt < max_refresh_attempts; ++attempt) {
    const Status readable = co_await lease_holder_.await_reading();
    if (lease_holder_.is_directory()) co_return fail(Code::is_directory, "a directory");
    if (!readable || !lease_holder_.is_viewed()) co_return readable;
    CO_ASSIGN(const bool is_shown, co_await views_.refresh(std::exchange(earlier, nullptr)));
    if (is_shown) co_return ok();
  }
  co_return fail(lease_is_changing());
}

Task<Status> Image::take_lease(User& user, Purpose purpose, Duration deadline, bool is_hurried) {
  auto is_refused = [&] { return purpose != Purpose::read && user.is_superseded(); };
  if (is_refused()) co_return fail(superseded());
  // A local reader keeps out only a writer that is new, and is somebody else.
  const bool yields =
      purpose == Purpose::write && user.access != Access::shared && !user.is_suspended;
  const Bid bid{user.token.guest, user.links};
  Claimant claimant = claimant_of(user, purpose);
  claimant.is_hurried = is_hurried;
  if (begins_a_hold(user, purpose)) {
    lease_holder_.holds().draw(user);
    claimant.bid = &bid;
  }
  CO_TRY(co_await lease_holder_.take(
      purpose, deadline, yields ? LeaseHolder::Readers::refuse : LeaseHolder::Readers::allow,
      claimant));
  if (is_refused()) co_return fail(superseded());
  if (purpose == Purpose::remove && lease_holder_.condition() == Condition::damaged) co_return ok();
  CO_TRY(lease_holder_.usability());
  if (purpose == Purpose::read && has_a_changed_base(user.token, lease_holder_.written_in()))
    co_return fail(base_has_changed());
  co_return ok();
}

// The caller marks the user as needing the lease before its next wait.
Task<Status> Image::hold(User& user, Purpose purpose, Duration wait) {
  for (const Duration deadline = context_.deadline(wait);;) {
    const bool is_a_new_tenure = lease_holder_.state() != ImageState::writing;
    Status status = co_await take_lease(user, purpose, deadline, wait == 0s);
    const bool is_judged_here = status && begins_a_hold(user, purpose);
    if (is_judged_here) {
      ++user.beginnings;
      status = co_await hold_keeper_.begin(user, purpose, is_a_new_tenure);
      --user.beginnings;
      if (status && context_.closing) status = fail(being_unmounted());
    }
    if (status) co_return status;
    (void)co_await lease_holder_.settle();
    if (!is_judged_here) co_return status;
    co_await lease_holder_.forget_ended_lock();
    if (!failed_with(status, Code::busy) || wait == 0s || context_.has_passed(deadline))
      co_return status;
    CO_TRY(co_await session_.sleep(look_for_a_neighbours_end));
  }
}

Task<Status> Image::begin_hold(User& user) {
  if (!lacks_its_hold(user)) co_return ok();
  CO_TRY(co_await session_.confirmed());
  CO_TRY(co_await hold(user, Purpose::write, 0s));
  watch_for_successor();
  co_return ok();
}

// The tenure's first change would void it.
bool Image::must_keep_the_list() const {
  const LeaseRecord& lease = lease_holder_.basis();
  return lease.good_since < lease.tenure && has_good_tickets(lease, lease_holder_.written_in());
}

Task<Status> Image::ready_tickets(User& user, bool keeps_content) {
  const GuestState& guest = user.token.guest;
  if (guest.is_holding && user.token.is_given_to_a_save) lease_holder_.holds().draw(user);
  if (guest.drawn != Ticket{}) CO_TRY(co_await hold_keeper_.renew(user));
  if (!keeps_content) co_return co_await hold_keeper_.clear_the_way(user);
  if (must_keep_the_list()) CO_TRY(co_await hold_keeper_.keep_the_list());
  co_return ok();
}

// The close of one that has just ended may be on its way.
Task<Status> Image::outwait_guests(User& user) {
  for (const Duration deadline = context_.deadline(lease_wait);;) {
    const Status allowed = lease_holder_.holds().check_is_no_outsider(user);
    if (allowed) co_return allowed;
    user.forget_changes();  // or its open descriptor would keep that guest from migrating
    if (context_.has_passed(deadline)) co_return allowed;
    CO_TRY(co_await session_.sleep(look_for_a_neighbours_end));
  }
}

Task<Result<Pass>> Image::begin_change(User& user, std::optional<uint64_t> spares) {
  CO_TRY(co_await session_.confirmed());
  for (int attempt = 0; attempt < max_refresh_attempts; ++attempt) {
    // The draft of a receiver that has just been killed ends in a moment.
    for (const Duration deadline = context_.deadline(lease_wait); has_a_draft(content());) {
      if (context_.has_passed(deadline))
        co_return fail(Code::busy, "`atsfs receive` is changing this file; wait for its end");
      CO_TRY(co_await session_.sleep(look_for_a_neighbours_end));
    }
    if (content() && spares < content()->size()) CO_TRY(co_await outwait_guests(user));
    CO_TRY(co_await hold(user, Purpose::write, lease_wait));
    user.has_changed = true;
    if (user.token.is_guests) user.amend([](Token& next) { next.has_written = true; });
    const bool keeps_content = spares >= content()->size() && guard("growth_keeps_the_list");
    if (!user.is_clear) {
      const Status ready = co_await ready_tickets(user, keeps_content);
      if (!user.has_changed) continue;  // a handoff has taken the lease from it
      CO_TRY(ready);
    }
    std::optional<Pass> pass =
        lease_holder_.admit(&Admits::changes, Admission::Counts::as_a_change);
    if (!pass) continue;
    watch_for_successor();
    if (!(*pass)->is_touched()) CO_TRY(co_await (*pass)->touch());
    if (has_a_draft(content())) continue;
    if (user.is_clear || keeps_content) co_return std::move(*pass);
  }
  co_return fail(lease_is_changing());
}

// What follows may only grow the file, so good tickets stay so for now.
Task<Status> Image::prepare_change(User& user) {
  CO_TRY(co_await session_.confirmed());
  CO_TRY(co_await hold(user, Purpose::write, lease_wait));
  user.has_changed = true;
  watch_for_successor();
  if (!must_keep_the_list()) CO_TRY(co_await begin_change(user, UINT64_MAX));
  co_return ok();
}

bool Image::is_prepared(const User& user) {
  return user.has_changed && !lacks_its_hold(user) && session_.is_confirmed() &&
         lease_holder_.admit(&Admits::changes, Admission::Counts::as_a_change) &&
         (content()->is_touched() || must_keep_the_list());
}

Task<Status> Image::set_access(User& user, Access access) {
  CO_TRY(co_await session_.confirmed());
  if (access < user.access) {
    recall_shortcut(user);
    user.has_changed = false;
  } else if (access != Access::none) {
    CO_TRY(co_await session_.vouch_for(session_.moment()));
    CO_TRY(co_await hold(user, purpose_of(user, access), lease_wait));
    // Now, for an unmount may have given the lease up again by the time that we return.
    const bool is_a_witness = !user.is_suspended && guard("lease_is_witnessed_while_held");
    if (is_a_witness) user.amend([&](Token& next) { next = having_seen(next, finding()); });
  }
  const bool unlocks =
      std::exchange(user.access, access) == Access::exclusive && access != Access::exclusive;
  if (unlocks) lease_holder_.holds().note_unlock(user);
  if (access == Access::exclusive && user.token.program == Program::qemu_tool)
    lease_holder_.holds().block_changes();
  CO_TRY(co_await lease_holder_.settle());
  if (unlocks) co_await lease_holder_.forget_ended_lock();
  co_return ok();
}

Task<Status> Image::publish() {
  CO_TRY(session_.alive());
  // A lease that is being loaded has nothing to publish, and one being released only the same.
  const std::shared_ptr<Content> published = content();
  const bool must_publish = is_writer() && published && guard("close_publishes");
  if (!must_publish) co_return ok();
  CO_TRY(co_await published->publish());
  // Peers now go by the root page, so they must know that a blank one is damage.
  co_return lease_holder_.is_root_unrecorded() ? co_await lease_holder_.record_root() : ok();
}

Task<Status> Image::end_turn() {
  users_.end_turns();
  if (content()) content()->shortcuts().recall_all();
  CO_TRY(co_await lease_holder_.settle());
  co_return co_await publish();  // a user that takes no turns may keep the lease
}

Task<Status> Image::adopt(User& user) {
  CO_TRY(co_await lease_holder_.adopt());
  user.has_changed = lease_holder_.lease().is_writer();
  if (lease_holder_.lease().is_reader()) user.access = Access::shared;
  co_return ok();
}

Task<Result<bool>> Image::create(User& user, std::span<const uint8_t> lease_bytes) {
  CO_ASSIGN(user.has_changed, co_await lease_holder_.create(lease_bytes));
  co_return user.has_changed;
}

Task<Status> Image::hold_for_removal(User& user, FileKind kind) {
  // Only a remover holds a directory, and not for longer than it takes to finish or be taken over.
  const bool waits_it_out = kind == FileKind::directory && guard("remover_waits_for_a_remover");
  CO_TRY(co_await hold(user, Purpose::remove, waits_it_out ? session_.patience() : lease_wait));
  user.access = Access::exclusive;  // which a handoff cannot take away
  co_return ok();
}

Task<Status> Image::hand_off(Incarnation successor, bool now) {
  const bool with_release = now && successor && successor != session_.self();
  CO_TRY(co_await lease_holder_.name_successor(successor, with_release));
  if (!with_release) {
    watch_for_successor();
    co_return co_await watch_.tell_the_writer();
  }
  if (users_.any_has(Access::exclusive)) co_return ok();
  users_.forget_changes();
  if (content()) content()->shortcuts().recall_all();
  co_return co_await lease_holder_.settle();
}

}  // namespace atsfs
