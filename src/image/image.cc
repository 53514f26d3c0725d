#include "image/image.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

// Long enough for the kernel to tell the last holder's daemon of a close that has returned.
constexpr Duration lease_wait = 2s;

Error superseded() { return explain(Verdict::written); }

}  // namespace

Image::Image(ImageContext& context, FileId id)
    : context_(context),
      session_(context.session),
      id_(id),
      lease_(context, id),
      passes_(session_.runtime()),
      changes_(session_.runtime()),
      closures_(session_.runtime()),
      transition_(session_.runtime()),
      viewing_(session_.runtime()) {}

std::optional<Image::Pass> Image::try_read() {
  if (!is_protected() || !health_ || !session_.is_confirmed()) return std::nullopt;
  return Pass(*this);
}

std::optional<Image::Pass> Image::try_change(const User& user) {
  if (!user.has_changed || !lease_.is_foreground_writer() || !content_->is_touched()) {
    return std::nullopt;
  }
  std::optional<Pass> pass = try_read();
  if (pass) pass->mark_as_change(*this);
  return pass;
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
    pass.emplace(*this).mark_as_change(*this);
  }
  if (!(*pass)->is_touched()) CO_TRY(co_await (*pass)->touch());
  co_return std::move(*pass);
}

// The caller marks the user as needing the lease before its next wait.
Task<Status> Image::hold(User& user, Purpose purpose, Duration deadline) {
  if (user.is_superseded()) co_return fail(superseded());
  Status status = co_await take_lease(purpose, deadline);
  if (status && user.is_superseded()) status = fail(superseded());
  if (status && !(purpose == Purpose::remove && failed_with(health_, Code::damaged))) {
    status = health_;
  }
  if (!status) (void)co_await settle_locked();
  co_return status;
}

Task<Status> Image::set_access(User& user, Access access) {
  CO_TRY(co_await session_.confirmed());
  if (access != Access::none && access >= user.access)
    CO_TRY(co_await session_.vouch_for(session_.runtime().now()));
  const Duration deadline = context_.deadline(lease_wait);
  auto permit = co_await transition_.acquire();
  if (access < user.access) {
    user.has_changed = false;
    user.access = access;
  } else if (access == Access::exclusive) {
    CO_TRY(co_await hold(user, Purpose::lock, deadline));
  } else if (access == Access::shared) {
    Status status = co_await take_lease(Purpose::read, deadline);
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
  CO_TRY(co_await content->publish());
  // Peers now go by the root page, so they must know that a blank one is damage.
  co_return is_root_unrecorded() ? co_await record_root() : ok();
}

Task<Status> Image::settle() {
  auto permit = co_await transition_.acquire();
  co_return co_await settle_locked();
}

Task<Status> Image::end_turn() {
  {
    auto permit = co_await transition_.acquire();
    users_.end_turns();
    CO_TRY(co_await settle_locked());
  }
  co_return co_await publish();  // a user that takes no turns may keep the lease
}

Task<Result<bool>> Image::create(User& user, std::span<const uint8_t> lease_bytes) {
  auto permit = co_await transition_.acquire();
  if (context_.closing) co_return fail(being_unmounted());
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
  const bool with_release = now && successor && successor != session_.self();
  CO_TRY(co_await lease_.name_successor(successor, with_release));
  if (!with_release || users_.any_has(Access::exclusive)) co_return ok();
  users_.forget_changes();
  co_return co_await settle_locked();
}

}  // namespace atsfs
