#include "fuse/lock_table.h"

#include <algorithm>

#include "image/image.h"
#include "image/tickets.h"

namespace atsfs::fuse {
namespace {

// The next daemon adopts only the locks in the table, and no unlock would end a turn that had
// outlasted those. If this fails, FileLocks tries again before it lets other hosts have the lock.
Task<> end_turn_before_unlock(OpenFile& file, LockOwner owner, ByteRange range) {
  const auto writer = std::ranges::find_if(file.openings, [](const Opening& it) {
    return !it.closing && !it.handle->is_suspended() && it.handle->takes_turns() &&
           it.handle->token().has_changed;
  });
  if (writer == file.openings.end()) co_return;
  const Incarnation life = writer->volume->incarnation();
  ByteLocks after = *file.locks;
  after.unlock(owner, range);
  if (after.holdings_of(life) == file.locks->holdings_of(life)) co_return;
  (void)co_await writer->handle->image().end_turn();
}

}  // namespace

Task<Status> set_access(Opening& opening, Access access) {
  if (access == opening.access()) co_return opening.handle->check_awake();
  const bool begins_to_read = access == Access::shared && opening.access() == Access::none;
  CO_TRY(co_await opening.handle->set_access(access));
  if (begins_to_read) tickets::note_reader_lease(*opening.handle);
  co_return ok();
}

// A process's POSIX locks may have been taken through any of its openings.
Task<Status> give_up_unlocked_leases(OpenFile& file) {
  std::vector<Opening*> openings;  // none of these can finish closing while lock_changes is held
  const auto all_needs = file.locks->needs();
  for (Opening& opening : file.openings) {
    if (opening.closing) continue;
    const auto found = all_needs.find(opening.id());
    const ByteLocks::Needs needs = found == all_needs.end() ? ByteLocks::Needs{} : found->second;
    const bool has_unlocked = opening.handle->token().has_lock && !needs.has_recorded_lock &&
                              !opening.handle->is_suspended();
    if (has_unlocked || needs.access != opening.access()) openings.push_back(&opening);
  }
  for (Opening* opening : openings) {
    if (opening->closing) continue;
    const ByteLocks::Needs needs = file.locks->needs_of(opening->id());
    if (!needs.has_recorded_lock) opening->handle->note_unlocked();
    Status status = co_await set_access(*opening, needs.access);
    if (!failed_with(status, Code::fenced)) CO_TRY(status);  // a fence has ended every lease
  }
  co_return ok();
}

Task<Status> change_table(Opening& opening, std::function<void(ByteLocks&)> change) {
  OpenFile& file = opening.file;
  const Incarnation life = opening.volume->incarnation();
  const Holdings before = file.locks->holdings_of(life);
  change(*file.locks);
  file.charges.recount(*file.locks);
  file.changed.notify_all();
  Status settled;
  if (file.locks->holdings_of(life) != before) {
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    settled = co_await locks->settle();
  }
  CO_TRY(co_await give_up_unlocked_leases(file));
  if (settled || failed_with(settled, Code::fenced)) co_return ok();  // a fence ends every lock
  co_return fail(Code::io, "other hosts will see this unlock only once the array takes it: {}",
                 settled.error().message);
}

Task<Status> unlock(Opening& opening, LockOwner owner, ByteRange range) {
  auto permit = co_await opening.file.lock_changes.acquire();
  const std::shared_ptr<Volume> volume = opening.volume;
  co_await volume->wait_for_end_of_adoption(opening.handle->id());
  co_await end_turn_before_unlock(opening.file, owner, range);
  co_return co_await change_table(opening, [=](ByteLocks& locks) { locks.unlock(owner, range); });
}

}  // namespace atsfs::fuse
