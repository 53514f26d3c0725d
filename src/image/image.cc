#include "image/image.h"

#include "base/hooks.h"
#include "claim/fencing.h"

namespace atsfs {
namespace {

// Long enough for the kernel to tell the last holder's daemon of a close that has returned.
constexpr Duration lease_wait = 2s;
constexpr int max_refresh_attempts = 64;

Error superseded() { return explain(Verdict::written); }

// A handle that is being woken may hold the writer lease only for its changes, and is then no
// guest.
Purpose purpose_of(const User& user, Access access) {
  if (access == Access::shared) return Purpose::read;
  return user.is_suspended && user.token.access != access ? Purpose::write : Purpose::lock;
}

// Only a change can be a guest's arrival.
Claimant claimant_of(const User& user, Purpose purpose, const HostSession& session) {
  const Token& token = user.token;
  if (purpose != Purpose::write || !session.has(Feature::handoffs))
    return {.program = token.program, .is_being_woken = user.is_suspended};
  const bool is_fresh = token.stage == Stage::fresh || !guard("only_a_new_handle_asks");
  return {.age = is_fresh ? Claimant::Age::fresh : Claimant::Age::old,
          .handoffs_at_open =
              token.is_open_for_writing ? std::optional(token.handoffs_at_open) : std::nullopt,
          .is_too_late = token.is_too_late,
          .program = token.program,
          .is_being_woken = user.is_suspended,
          .arrived_during = token.is_yet_to_arrive() ? token.opened_during : Tenure{},
          .harmless_cancellation = token.harmless_cancellation()};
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
      watch_(context, id, lease_holder_, users_) {}

bool Image::is_writer() const {
  return lease_holder_.lease().is_writer() && lease_holder_.state() != ImageState::withdrawing;
}

bool Image::holds_nothing() const {
  return lease_holder_.state() == ImageState::unleased && !lease_holder_.lease().is_in_doubt();
}

std::optional<Pass> Image::try_read() {
  if (!session_.is_confirmed()) return std::nullopt;
  return lease_holder_.admit(&Admits::reads, Admission::Counts::otherwise);
}

std::optional<Pass> Image::try_change(const User& user) {
  if (!user.has_changed || user.token.owes_a_cancellation || !content()->is_touched() ||
      !session_.is_confirmed()) {
    return std::nullopt;
  }
  return lease_holder_.admit(&Admits::changes, Admission::Counts::as_a_change);
}

std::shared_ptr<Shortcut> Image::shortcut(const User& user) {
  if (session_.device().workers() == 0 || !session_.fencing().allows_workers() || user.is_suspended)
    return nullptr;
  if (user.is_refused_reads()) return nullptr;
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

void Image::remove_user(const User& user) {
  recall_shortcut(user);
  users_.remove(user);
}

Task<Result<std::optional<View>>> Image::view() {
  CO_TRY(co_await session_.confirmed());
  CO_TRY(co_await lease_holder_.await_reading());
  co_return co_await views_.get();
}

bool Image::has_moved_on(const Token& token, const View& view) const {
  const LeaseRecord& lease = view.basis;
  const bool has_rival = lease.writer && !lease.background && lease.last_holder != context_.host;
  const Finding disk{.last_written_in = view.content->root().last_writers_tenure,
                     .being_written_in = has_rival ? lease.tenure : Tenure{},
                     .last_writer = view.content->root().last_writer,
                     .carried_on = lease.carried_on,
                     .cancellation = lease.last_cancellation,
                     .arrival = lease.last_arrival_on_other_than(context_.host)};
  return judge(token, disk, Occasion::read) != Verdict::go_on;
}

Task<Result<bool>> Image::has_overtaken(Token token) {
  CO_ASSIGN(const std::optional<View> seen, co_await view());
  if (seen) co_return has_moved_on(token, *seen);
  if (!try_read()) co_return fail(lease_is_changing());
  co_return judge(token, finding(), Occasion::lease) != Verdict::go_on;
}

Task<Result<bool>> Image::is_only_cancelled(Token token) {
  const std::optional<uint32_t> harmless = token.harmless_cancellation();
  if (!harmless) co_return false;
  CO_ASSIGN(const std::optional<View> seen, co_await view());
  if (!seen && !try_read()) co_return fail(lease_is_changing());
  const LeaseRecord& lease = seen ? seen->basis : lease_holder_.basis();
  const bool has_rival = lease.writer && !lease.background && lease.last_holder != context_.host;
  const Tenure written_in = has_rival ? lease.tenure
                            : seen    ? seen->content->root().last_writers_tenure
                                      : finding().last_written_in;
  co_return written_in < token.opened_before&& writers_cancellation(lease) <= *harmless &&
      *harmless < lease.last_cancellation;
}

Task<Status> Image::refresh() {
  CO_TRY(co_await session_.confirmed());
  if (lease_holder_.lease().is_held()) CO_TRY(co_await session_.vouch_for(session_.moment()));
  for (int attempt = 0; attempt < max_refresh_attempts; ++attempt) {
    const Status readable = co_await lease_holder_.await_reading();
    if (lease_holder_.is_directory()) co_return fail(Code::is_directory, "a directory");
    if (!readable || !lease_holder_.is_viewed()) co_return readable;
    CO_ASSIGN(const bool is_shown, co_await views_.refresh());
    if (is_shown) co_return ok();
  }
  co_return fail(lease_is_changing());
}

Tenure Image::writers_tenure() const {
  const Lease& lease = lease_holder_.lease();
  if (!lease_holder_.is_viewed()) return lease.is_foreground_writer() ? lease.tenure() : Tenure{};
  const LeaseRecord& seen = lease_holder_.basis();
  const bool is_stranded = std::ranges::any_of(seen.stranded, [&](Hold hold) {
    return hold.host == seen.last_holder && hold.tenure != left_over &&
           !seen.carried_on.is_anothers(seen.last_held_in, hold.tenure);
  });
  // As it was before the sweep, or before its host's daemon was stopped under its guest.
  if (seen.is_abandoned || is_stranded) return seen.last_held_in;
  return seen.writer && !seen.background ? seen.tenure : Tenure{};
}

// The caller marks the user as needing the lease before its next wait.
Task<Status> Image::hold(User& user, Purpose purpose, Duration wait) {
  auto is_refused = [&] { return purpose != Purpose::read && user.is_superseded(); };
  if (is_refused()) co_return fail(superseded());
  // A local reader keeps out only a writer that is new, and is somebody else.
  const bool yields =
      purpose == Purpose::write && user.access != Access::shared && !user.is_suspended;
  Status status = co_await lease_holder_.take(
      purpose, context_.deadline(wait),
      yields ? LeaseHolder::Readers::refuse : LeaseHolder::Readers::allow,
      claimant_of(user, purpose, session_));
  if (status && is_refused()) status = fail(superseded());
  if (status && !(purpose == Purpose::remove && lease_holder_.condition() == Condition::damaged)) {
    status = lease_holder_.usability();
  }
  if (!status) (void)co_await lease_holder_.settle();
  co_return status;
}

Task<Result<Pass>> Image::begin_change(User& user) {
  CO_TRY(co_await session_.confirmed());
  CO_TRY(co_await hold(user, Purpose::write, lease_wait));
  while (user.token.owes_a_cancellation) {
    user.has_changed = true;
    refuse_targets_of(user.token.process);
    CO_TRY(co_await lease_holder_.note_running_on());
    user.amend([](Token& next) { next.owes_a_cancellation = false; });
    CO_TRY(co_await hold(user, Purpose::write, lease_wait));
  }
  user.has_changed = true;
  if (user.token.is_guests) users_.note_guests_change(user, finding(), writers_tenure());
  std::optional<Pass> pass = lease_holder_.admit(&Admits::changes, Admission::Counts::as_a_change);
  ATSFS_ASSERT(pass);
  watch_for_successor();
  if (!(*pass)->is_touched()) CO_TRY(co_await (*pass)->touch());
  co_return std::move(*pass);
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

void Image::refuse_targets_of(Process source) {
  users_.refuse_targets_of(source);
  if (content()) content()->shortcuts().recall_all();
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
