#include "fuse/leaseless_locks.h"

#include <algorithm>

#include "fuse/lock_table.h"
#include "image/tickets.h"

namespace atsfs::fuse {
namespace {

bool has_locked_a_lease(const Opening& opening) {
  return opening.file.locks->needs_of(opening.id()).access != Access::none;
}

// As they should be.
std::vector<ByteLock> misplaced_locks(const Opening& opening) {
  std::vector<ByteLock> locks;
  if (opening.closing || !runs_a_guest(opening.program()) || opening.handle->is_suspended())
    return locks;
  const Showing right = has_locked_a_lease(opening) ? Showing::by_a_lease : Showing::in_the_record;
  for (ByteLock lock : opening.file.locks->all()) {
    if (lock.opening != opening.id() || !lock.is_qemus() || lock.showing == right) continue;
    lock.showing = right;
    lock.life = {};
    locks.push_back(lock);
  }
  return locks;
}

Task<Result<bool>> move_locks(Opening& opening) {
  auto permit = co_await opening.file.lock_changes.acquire();
  const std::shared_ptr<Volume> volume = opening.volume;
  const std::vector<ByteLock> misplaced = misplaced_locks(opening);
  if (misplaced.empty()) co_return true;
  if (has_locked_a_lease(opening)) {
    CO_TRY(co_await change_table(opening, [&](ByteLocks& table) {
      for (const ByteLock& lock : misplaced) table.lock(lock);
    }));
    co_return true;
  }
  const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
  for (const ByteLock& lock : misplaced) {
    const Result<bool> granted = co_await locks->try_lock(*opening.handle, lock, nullptr);
    if (granted != true) co_return granted;
  }
  CO_TRY(co_await give_up_unlocked_leases(opening.file));
  co_return true;
}

}  // namespace

Task<Result<bool>> show_leaseless_locks(Host& host, Opening& opening) {
  if (misplaced_locks(opening).empty() || has_locked_a_lease(opening)) co_return true;
  // A guest takes up a qcow2 image in two steps. Its descriptor or its ticket shows that the second
  // will come.
  Handle& handle = *opening.handle;
  if (handle.token().is_open_for_writing) co_return true;
  if (handle.token().guest.credential.is_missing()) {
    co_await host.link_watch().note_start(handle);
    (void)co_await tickets::match_links(handle);
  }
  if (handle.token().guest.credential.names_a_hold()) co_return true;

  const Result<bool> shown = co_await move_locks(opening);
  if (shown || handle.is_suspended()) co_return shown.value_or(true);
  // A reader lease stands in if the array refuses the record, or that is full. So a backing file,
  // which is about to get that lease anyway, does not depend on the record.
  auto permit = co_await opening.file.lock_changes.acquire();
  CO_TRY(co_await set_access(opening, std::max(opening.access(), Access::shared)));
  const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
  CO_TRY(co_await locks->check_guest_is_welcome());
  co_return true;
}

Task<> tend_leaseless_locks(OpenFiles& files) {
  std::vector<OpeningId> due;
  for (const FileId file : files.ids()) {
    for (const Opening& opening : files.find(file)->openings) {
      if (!misplaced_locks(opening).empty()) due.push_back(opening.id());
    }
  }
  for (const OpeningId id : due) {
    if (Opening* const opening = files.find_opening(id)) (void)co_await move_locks(*opening);
  }
}

}  // namespace atsfs::fuse
