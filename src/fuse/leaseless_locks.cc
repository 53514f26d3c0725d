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
std::vector<ByteLock> misplaced_locks(const Opening& opening, const ByteLocks& table) {
  std::vector<ByteLock> locks;
  if (opening.closing || !runs_a_guest(opening.program()) || opening.handle->is_suspended())
    return locks;
  const bool has_a_lease = table.needs_of(opening.id()).access != Access::none;
  const Showing right = has_a_lease ? Showing::by_a_lease : Showing::in_the_record;
  for (ByteLock lock : table.all()) {
    if (lock.opening != opening.id() || !lock.is_qemus() || lock.showing == right) continue;
    lock.showing = right;
    lock.life = {};
    locks.push_back(lock);
  }
  return locks;
}

std::vector<ByteLock> misplaced_locks(const Opening& opening) {
  return misplaced_locks(opening, *opening.file.locks);
}

Task<Result<bool>> enter(Opening& opening, std::vector<ByteLock> missing) {
  const std::shared_ptr<Volume> volume = opening.volume;
  const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
  for (const ByteLock& lock : missing) {
    const Result<bool> granted = co_await locks->try_lock(*opening.handle, lock, nullptr);
    if (granted != true) co_return granted;
  }
  co_return true;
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
  const Result<bool> granted = co_await enter(opening, misplaced);
  if (granted == true) CO_TRY(co_await give_up_unlocked_leases(opening.file));
  co_return granted;
}

// A guest takes up a qcow2 image in two steps. Its descriptor or its ticket shows that the second
// may come.
Task<bool> may_lock_a_lease(Host& host, Handle& handle) {
  if (handle.token().is_open_for_writing) co_return true;
  if (handle.token().guest.credential.is_missing()) {
    co_await host.link_watch().note_start(handle);
    (void)co_await tickets::match_links(handle);
  }
  co_return handle.token().guest.credential.names_a_hold();
}

Task<> move_locks_of(OpenFiles& files, std::vector<OpeningId> openings) {
  for (const OpeningId id : openings) {
    if (Opening* const opening = files.find_opening(id)) (void)co_await move_locks(*opening);
  }
}

}  // namespace

Task<Result<bool>> show_leaseless_locks(Host& host, Opening& opening) {
  if (misplaced_locks(opening).empty() || has_locked_a_lease(opening)) co_return true;
  Handle& handle = *opening.handle;
  const bool is_its_disk = co_await may_lock_a_lease(host, handle);
  const Result<bool> shown = co_await move_locks(opening);
  if (shown || is_its_disk || handle.is_suspended()) co_return shown.value_or(true);
  // A reader lease stands in if the array refuses the record, or that is full. So a backing file,
  // which is about to get that lease anyway, does not depend on the record.
  auto permit = co_await opening.file.lock_changes.acquire();
  CO_TRY(co_await set_access(opening, std::max(opening.access(), Access::shared)));
  const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
  CO_TRY(co_await locks->check_guest_is_welcome());
  co_return true;
}

Task<> show_locks_that_outlast(Opening& opening, LockOwner owner, ByteRange unlocked) {
  if (!runs_a_guest(opening.program()) || !has_locked_a_lease(opening)) co_return;
  auto permit = co_await opening.file.lock_changes.acquire();
  ByteLocks after = *opening.file.locks;
  after.unlock(owner, unlocked);
  if (after.needs_of(opening.id()).access == Access::none &&
      after.holds_exactly(opening.id(), qemu_reads))
    (void)co_await enter(opening, misplaced_locks(opening, after));
}

// QEMU copies its locks to a new descriptor, and tests nothing through that.
Task<> show_locks_that_outlast(OpenFiles& files, Opening& closed) {
  std::vector<OpeningId> due;
  if (!runs_a_guest(closed.program())) co_return;
  for (const Opening* other : closed.of_its_process()) {
    if (other != &closed && !has_locked_a_lease(*other) && !misplaced_locks(*other).empty())
      due.push_back(other->id());
  }
  co_await move_locks_of(files, due);
}

Task<> tend_leaseless_locks(OpenFiles& files) {
  std::vector<OpeningId> due;
  for (const FileId file : files.ids()) {
    for (const Opening& opening : files.find(file)->openings) {
      if (!misplaced_locks(opening).empty()) due.push_back(opening.id());
    }
  }
  co_await move_locks_of(files, due);
}

}  // namespace atsfs::fuse
