#include "image/waking.h"

#include "cluster/membership.h"
#include "image/image.h"

namespace atsfs {
namespace {

Task<Status> ask_verdict(Membership& membership, Handle& handle, Occasion occasion) {
  const Token& token = handle.token();
  Finding disk = handle.image().finding();
  disk.may_have_lost_writes = membership.may_have_lost_writes(token.lineage);
  const Verdict verdict = judge(token, disk, occasion);
  if (verdict == Verdict::go_on) co_return ok();
  // The rival may have joined since our last heartbeat. If we cannot tell, the refusal stands.
  if (guard("rival_is_named_from_fresh_slots"))
    (void)co_await handle.image().context().registry.refresh();
  const HostTag rival = verdict == Verdict::shared_by_rival ? disk.sharing.host : disk.rival.host;
  const ImageContext& context = handle.image().context();
  co_return fail(explain(verdict, name_of(context.registry, context.geometry(), rival)));
}

Task<Status> look_first(Membership& membership, Handle& handle, Occasion occasion) {
  const Token& token = handle.token();
  Image& image = handle.image();
  if (token.file.index.value >= image.context().geometry().files) co_return fail(file_is_gone());
  const Finding nothing_written{.lineage = image.context().lineage};
  if (occasion == Occasion::restart) {
    const Verdict verdict = judge(token, nothing_written, occasion);
    if (verdict != Verdict::go_on) co_return fail(explain(verdict));
  } else if (token.lineage.history != nothing_written.lineage.history) {
    co_return fail(explain(Verdict::writes_lost));
  }
  // A peer may still be replaying what that life wrote.
  if (image.context().geometry().has_slot(token.life) &&
      token.life != image.context().session.self()) {
    CO_TRY(co_await membership.wait_until_ended(token.life));
  }
  if (occasion == Occasion::restart && token.needs_lease()) co_return ok();
  const Status refreshed = co_await image.refresh();
  handle.user().has_lost_its_file = failed_with(refreshed, Code::stale);
  CO_TRY(refreshed);
  co_return co_await ask_verdict(membership, handle, occasion);
}

Task<Status> take_back(Membership& membership, Handle& handle, Occasion occasion) {
  const Token& token = handle.token();
  if (!token.needs_lease()) co_return ok();
  const Access access = token.needs_writer() ? Access::exclusive : Access::shared;
  CO_TRY(co_await handle.image().set_access(handle.user(), access));
  if (!guard("verdict_is_asked_under_the_lease")) co_return ok();
  co_return co_await ask_verdict(membership, handle, occasion);
}

// A removal on this host shares the lease, and passes over a guest that is still suspended.
Status check_keeps_its_name(Handle& handle) {
  const Token& token = handle.token();
  if (!runs_a_guest(token.program) && !token.guest.credential.is_a_guests()) return ok();
  TRY(handle.check_is_named());
  if (std::ranges::none_of(handle.image().users(), &User::is_removing)) return ok();
  return fail(Code::not_ready, "the file is being deleted or replaced; try again");
}

Task<> give_back(const std::vector<Handle*>& handles) {
  for (Handle* handle : handles) {
    if (handle->user().access == Access::none) continue;
    (void)co_await handle->image().set_access(handle->user(), Access::none);
  }
}

void finish(Handle& handle) {
  User& user = handle.user();
  ATSFS_ASSERT(user.is_suspended);
  user.is_suspended = false;
  user.access = user.token.access;
  user.has_changed = user.token.has_changed;
  user.amend([&](Token& next) {
    next = having_seen(next, handle.image().finding());
    next.was_fenced = false;
  });
  LeaseHolder& holder = handle.image().lease_holder();
  const bool is_written_here = holder.state() == ImageState::writing;
  holder.holds().note_woken(user, is_written_here ? &holder.lease().record() : nullptr);
}

}  // namespace

Task<std::optional<Refusal>> wake(Membership& membership, std::vector<Handle*> handles,
                                  Occasion occasion, LastCheck last_check) {
  std::vector<Semaphore::Permit> permits;
  for (Handle* handle : handles) {
    ATSFS_ASSERT(handle->user().is_suspended && handle->waking().is_free());
    permits.push_back(co_await handle->waking().acquire());
  }
  for (auto step : {look_first, take_back}) {
    for (Handle* handle : handles) {
      Status status = co_await step(membership, *handle, occasion);
      if (status && step == take_back && last_check) status = co_await last_check(*handle);
      if (status) continue;
      const bool was_taken = occasion == Occasion::resume &&
                             failed_with(status, Code::superseded) && handle->image().content() &&
                             is_taken(handle->token(), handle->image().finding());
      co_await give_back(handles);
      co_return Refusal{handle->id(), status.error(), was_taken};
    }
  }
  for (Handle* handle : handles) {
    const Status named = occasion == Occasion::resume ? check_keeps_its_name(*handle) : ok();
    if (named) continue;
    co_await give_back(handles);
    co_return Refusal{handle->id(), named.error()};
  }
  for (Handle* handle : handles) finish(*handle);
  co_return std::nullopt;
}

}  // namespace atsfs
