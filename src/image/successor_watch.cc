#include "image/successor_watch.h"

#include "base/hooks.h"
#include "lease/successor.h"

namespace atsfs {
namespace {

constexpr Duration look_period = 20ms;

}  // namespace

bool SuccessorWatch::may_be_asked() const {
  const LeaseRecord& lease = lease_holder_.lease().record();
  return lease_holder_.state() == ImageState::writing &&
         lease_holder_.condition() == Condition::sound && !lease.is_locked && !context_.closing;
}

bool SuccessorWatch::is_named() const {
  const Incarnation successor = successor_of(lease_holder_.lease().record(), context_);
  return successor && successor != context_.session.self();
}

void SuccessorWatch::start_if_due(std::shared_ptr<void> owner) {
  if (is_running_ || !may_be_asked()) return;
  if (!is_named() && !context_.notices.is_heard_of(file_)) return;
  is_running_ = true;
  context_.session.background().spawn(run(std::move(owner)));
}

// After a failure, the next heartbeat starts it again.
Task<> SuccessorWatch::run(std::shared_ptr<void>) {
  while (co_await lease_holder_.reload_lease() && may_be_asked() && is_named()) {
    // A lock may be on its way into the record, or be that of a handle that is being woken.
    if (lease_holder_.lease().record().is_asked_for && !users_.any_has(Access::exclusive) &&
        lease_holder_.holds().may_let_go()) {
      reached("source_let_go");
      users_.let_go();
      (void)co_await lease_holder_.settle();  // a release that fails is finished in the background
      break;
    }
    if (!co_await context_.session.sleep(look_period)) break;
  }
  is_running_ = false;
}

Task<Status> SuccessorWatch::tell_the_writer() {
  HostSession& session = context_.session;
  Registry& registry = context_.registry;
  const LeaseRecord lease = lease_holder_.lease().record();
  if (!lease.awaits_release || lease.is_locked || lease.writer == session.self() ||
      lease.writer == lease.successor) {
    co_return ok();
  }
  context_.notices.post(file_);
  CO_TRY(co_await context_.heartbeat.announce());
  if (!guard("handoff_waits_until_it_is_heard")) co_return ok();

  // A host reads the slots after each heartbeat that it counts.
  CO_TRY(co_await registry.refresh(lease.writer));
  const Peer& writer = registry.peer(lease.writer.slot);
  const uint64_t beats = writer.record.beats;
  const Duration deadline = context_.deadline(2 * session.beat_interval());
  while (writer.record.beats == beats && !registry.has_ended(lease.writer) &&
         !context_.has_passed(deadline)) {
    CO_TRY(co_await session.sleep(look_period));
    CO_TRY(co_await registry.refresh(lease.writer));
  }
  co_return ok();
}

}  // namespace atsfs
