#include "image/image.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

// Long enough for the kernel to tell the last holder's daemon of a close that has returned.
constexpr Duration lease_wait = 2s;
// A migration's target comes first.
constexpr Duration tidy_delay_after_release = 1s;

Task<Status> fetch_file(Session& session, FileId file, FileRecords& into) {
  CO_ASSIGN(into, co_await read_file(session, file));
  co_return ok();
}

// A peer that finishes a dead host's rename unlinks the replaced file without its lease, and leaves
// the freeing to whoever holds that.
Task<> tidy_if_unlinked(ImageContext& context, FileId file) {
  auto records = co_await read_file(context.session, file);
  // If the array will not say, the tidier asks again.
  if (records ? records->is_linked() : records.error().code != Code::io) co_return;
  reached("held_file_was_unlinked");
  context.tidy_queue.add(file);
}

Error superseded() {
  return {Code::superseded,
          "another host has written to this file since this handle gave it up; "
          "open it again"};
}

}  // namespace

Image::Image(ImageContext& context, FileId id)
    : context_(context),
      session_(context.session),
      id_(id),
      lease_(context, id),
      transition_(session_.runtime()),
      viewing_(session_.runtime()),
      drained_(session_.runtime()) {}

void Image::remove_user(const User& user) {
  users_.remove_if([&](const User& other) { return &other == &user; });
}

bool Image::is_unsettled() const {
  return transition_.is_free() && (holds_too_much() || lease_.is_in_doubt());
}

// A writer's mark as a reader goes with the release of the writer lease.
bool Image::holds_too_much() const {
  return phase_ != Phase::open ||
         (lease_.is_writer() ? !needs_writer() : lease_.is_reader() && !needs_reader());
}

bool Image::needs_writer() const {
  if (context_.closing) return false;
  if (!lease_.is_foreground_writer()) return tidying_;
  return (orphan_ && has_users()) || std::ranges::any_of(users_, &User::needs_writer);
}

bool Image::needs_reader() const {
  return !context_.closing && std::ranges::count(users_, Access::shared, &User::access) > 0;
}

std::optional<Image::Pass> Image::try_read() {
  if (!is_protected() || !health_ || !session_.is_confirmed()) return std::nullopt;
  return Pass(*this);
}

std::optional<Image::Pass> Image::try_change(const User& user) {
  if (!user.has_changed || !lease_.is_foreground_writer() || !content_->is_touched()) {
    return std::nullopt;
  }
  return try_read();
}

Task<Result<Image::Pass>> Image::begin_change(User& user) {
  CO_TRY(co_await session_.confirmed());
  const Duration deadline = context_.deadline(lease_wait);
  std::optional<Pass> pass;
  {
    auto permit = co_await transition_.acquire();
    if (!lease_.is_foreground_writer() && needs_reader() && user.access != Access::shared) {
      co_return fail(Code::busy, "a process on this host has locked the file against writers");
    }
    CO_TRY(co_await hold(user, Purpose::write, deadline));
    user.has_changed = true;
    pass.emplace(*this);
  }
  if (!(*pass)->is_touched()) CO_TRY(co_await (*pass)->touch());
  co_return std::move(*pass);
}

// The caller marks the user as needing the lease before its next wait.
Task<Status> Image::hold(User& user, Purpose purpose, Duration deadline) {
  if (user.superseded) co_return fail(superseded());
  Status status = co_await take_lease(purpose, deadline);
  if (status && user.superseded) status = fail(superseded());
  if (status && !(purpose == Purpose::remove && failed_with(health_, Code::damaged))) {
    status = health_;
  }
  if (!status) (void)co_await settle_locked();
  co_return status;
}

Task<Status> Image::take_lease(Purpose purpose, Duration deadline) {
  if (phase_ != Phase::open) CO_TRY(co_await release());
  if (context_.closing) co_return fail(Code::fenced, "the volume is being unmounted");
  if (lease_.is_foreground_writer() || (lease_.is_writer() && purpose == Purpose::tidy)) {
    co_return session_.alive();
  }
  if (lease_.is_writer()) {
    if (failed_with(health_, Code::stale)) co_return health_;
    CO_TRY(co_await lease_.acquire(purpose, deadline));
    tidying_ = false;
  } else {
    CO_TRY(co_await lease_.acquire(purpose, deadline));
    co_await load_leased();
  }
  if (purpose == Purpose::tidy || !health_) co_return ok();

  const RootPage& root = content_->root();
  for (User& user : users_) {
    auto released_at = std::exchange(user.released_at, std::nullopt);
    if (released_at && *released_at != root.write_count && guard("old_handle_is_superseded")) {
      reached("handle_superseded");
      user.superseded = true;
    }
  }
  if (needs_tidying(root)) context_.tidy_queue.add(id_);
  co_return ok();
}

Task<Status> Image::take_reader_lease(Duration deadline) {
  if (phase_ != Phase::open) CO_TRY(co_await release());
  if (context_.closing) co_return fail(Code::fenced, "the volume is being unmounted");
  // A foreground writer becomes a reader in its release.
  if (lease_.is_reader() || lease_.is_foreground_writer()) co_return co_await check_health();
  CO_TRY(co_await lease_.share(deadline));
  if (!lease_.is_writer()) co_await load_leased();
  co_return health_;
}

// Follows the taking of a lease with no wait between. A failure is kept in `health_`.
Task<> Image::load_leased() {
  phase_ = Phase::draining;
  co_await drain();
  FileRecords records;
  TaskGroup group(session_.runtime());
  group.spawn(fetch_file(session_, id_, records));
  auto root = co_await read_root(session_, id_);
  health_ = co_await group.join();

  is_directory_ |= records.inode.kind == FileKind::directory;
  if (health_ && !root) health_ = fail(root.error());
  if (health_ && records.lease.damaged) health_ = fail(map_is_incomplete());
  if (health_ && !records.is_linked()) {
    // An inode is written before any data, so this one was lost, and the data must stay.
    bool lost = records.inode.generation != id_.generation && root->page.write_count > 0;
    health_ = fail(lost ? damaged_record("inode", context_.geometry().inode(id_.index), "is lost")
                        : file_is_gone());
  }
  const ChosenPage<RootPage> blank{.page = {.file = id_}};
  replace_content(root ? *root : blank, lease_.is_writer() ? lease_.tenure() : Tenure{});
  phase_ = Phase::open;
}

// Under a lease. A reader keeps its lease when a load fails, so the load is tried again.
Task<Status> Image::check_health() {
  if (failed_with(health_, Code::io) && !lease_.is_writer()) co_await load_leased();
  co_return health_;
}

void Image::replace_content(const ChosenPage<RootPage>& root, Tenure tenure) {
  if (content_) content_->retire();
  content_ = std::make_shared<Content>(context_, root, tenure);
}

Task<> Image::drain() {
  ATSFS_ASSERT(phase_ != Phase::open);
  while (passes_ > 0 && guard("release_drains")) co_await drained_.wait();
}

Task<Status> Image::set_access(User& user, Access access) {
  CO_TRY(co_await session_.confirmed());
  const Duration deadline = context_.deadline(lease_wait);
  auto permit = co_await transition_.acquire();
  if (access < user.access) {
    user.has_changed = false;
    user.access = access;
  } else if (access == Access::exclusive) {
    CO_TRY(co_await hold(user, Purpose::lock, deadline));
  } else if (access == Access::shared) {
    Status status = co_await take_reader_lease(deadline);
    if (!status) (void)co_await settle_locked();
    CO_TRY(status);
  }
  user.access = access;
  co_return co_await settle_locked();
}

Task<Status> Image::publish() {
  CO_TRY(session_.alive());
  if (!lease_.is_writer() || phase_ == Phase::lease_unknown) co_return ok();
  // A lease that is being loaded has nothing to publish, and one being released only the same.
  std::shared_ptr<Content> content = content_;
  if (!content || !guard("close_publishes")) co_return ok();
  co_return co_await content->publish();
}

Task<Status> Image::settle() {
  auto permit = co_await transition_.acquire();
  co_return co_await settle_locked();
}

Task<Status> Image::settle_locked() {
  while (holds_too_much()) CO_TRY(co_await release());
  if (lease_.is_in_doubt()) CO_TRY(co_await lease_.end_doubt());
  co_return ok();
}

// Gives up the writer lease, staying on as a reader if that is needed; or else the reader lease.
Task<Status> Image::release() {
  if (phase_ == Phase::open) {
    phase_ = Phase::draining;
    co_await drain();
  }
  if (lease_.is_writer() && phase_ == Phase::draining) {
    Status finished;
    if (guard("release_checkpoints")) finished = co_await content_->finish();
    if (!finished) {
      phase_ = Phase::open;
      co_return finished;
    }
    content_->retire();
    for (User& user : users_) {
      if (lease_.is_foreground_writer() && health_) user.released_at = content_->root().write_count;
    }
  }
  phase_ = Phase::lease_unknown;
  view_expires_ = {};
  if (lease_.is_writer()) {
    const bool deleted = orphan_ || failed_with(health_, Code::stale);
    // A map that could not be read may need it too.
    const bool tidy_due =
        deleted || needs_tidying(content_->root()) || failed_with(health_, Code::io);
    if (tidy_due && lease_.is_foreground_writer()) {
      context_.tidy_queue.add(id_, deleted ? 0s : tidy_delay_after_release);
    }
    // Only a foreground writer has kept the others out, and so may stay on as a reader.
    const bool may_read = lease_.is_reader() || lease_.is_foreground_writer();
    const bool was_in_use = lease_.is_foreground_writer();
    CO_TRY(co_await lease_.release(tidy_due, may_read && needs_reader()));
    if (was_in_use && !tidy_due) session_.background().spawn(tidy_if_unlinked(context_, id_));
    if (orphan_) health_ = fail(file_is_gone());
    orphan_ = tidying_ = false;
  } else if (lease_.is_reader()) {
    CO_TRY(co_await lease_.unshare());
    // Its tidier may have given up waiting for us.
    if (failed_with(health_, Code::stale)) context_.tidy_queue.add(id_);
  }
  phase_ = Phase::open;
  co_return ok();
}

Task<Result<bool>> Image::create(User& user, std::span<const uint8_t> lease_bytes) {
  auto permit = co_await transition_.acquire();
  if (context_.closing) co_return fail(Code::fenced, "the volume is being unmounted");
  if (lease_.is_held()) co_return false;
  CO_ASSIGN(bool won, co_await lease_.create(lease_bytes));
  if (!won) co_return false;
  replace_content({.page = {.file = id_}}, lease_.tenure());
  health_ = ok();
  orphan_ = user.has_changed = true;
  co_return true;
}

Task<Status> Image::hold_for_removal(User& user) {
  const Duration deadline = context_.deadline(lease_wait);
  auto permit = co_await transition_.acquire();
  CO_TRY(co_await hold(user, Purpose::remove, deadline));
  user.access = Access::exclusive;  // which a handoff cannot take away
  co_return ok();
}

Task<Status> Image::hand_off(Incarnation successor, bool now) {
  auto permit = co_await transition_.acquire();
  CO_TRY(co_await lease_.name_successor(successor));
  if (!now || !successor || successor == session_.self()) co_return ok();
  if (std::ranges::count(users_, Access::exclusive, &User::access) > 0) co_return ok();
  for (User& user : users_) user.has_changed = false;
  co_return co_await settle_locked();
}

Task<Result<Image::Spell>> Image::begin_tidying() {
  auto permit = co_await transition_.acquire();
  CO_TRY(co_await take_lease(Purpose::tidy, {}));
  const bool deleted = failed_with(health_, Code::stale);
  tidying_ = !lease_.is_foreground_writer();
  if (!deleted) CO_TRY(health_);
  if (!tidying_) co_return Spell::shared_with_users;
  if (!deleted) co_return Spell::background;
  CO_ASSIGN(bool being_read, co_await lease_.has_other_readers());
  if (being_read) co_return fail(Code::busy, "another host is still reading a deleted file");
  co_return Spell::orphan;
}

Result<Image::Pass> Image::tidy_step(Tenure tenure) {
  if (phase_ == Phase::open && lease_.is_writer() && content_->tenure() == tenure) {
    return Pass(*this);
  }
  return fail(Code::not_ready, "the lease was released");
}

Task<Status> Image::raise_reuse_count(Tenure tenure) {
  auto permit = co_await transition_.acquire();
  CO_TRY(tidy_step(tenure));
  co_return co_await lease_.raise_reuse_count();
}

Task<Status> Image::renew() {
  auto permit = co_await transition_.acquire();
  CO_TRY(tidy_step(lease_.tenure()));
  CO_TRY(co_await content_->publish());
  CO_TRY(co_await lease_.renew());
  co_await load_leased();
  co_return failed_with(health_, Code::stale) ? ok() : health_;
}

Task<Status> Image::destroy() {
  auto permit = co_await transition_.acquire();
  CO_TRY(tidy_step(lease_.tenure()));
  CO_TRY(co_await content_->finish());
  content_->retire();
  phase_ = Phase::lease_unknown;
  CO_TRY(co_await lease_.destroy());
  phase_ = Phase::open;
  tidying_ = false;
  co_return ok();
}

Task<Status> Image::end_tidying() {
  auto permit = co_await transition_.acquire();
  if (lease_.is_writer() && !lease_.is_foreground_writer()) CO_TRY(co_await release());
  co_return ok();
}

}  // namespace atsfs
