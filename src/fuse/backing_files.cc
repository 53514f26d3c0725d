#include "fuse/backing_files.h"

#include <algorithm>

#include "base/hooks.h"
#include "fuse/lock_table.h"

namespace atsfs::fuse {
namespace {

// QEMU also opens its own disk to read: before it wants to write, while it waits for a migration,
// and after one. A target can tell its source's backing file by the source's lease, and its own
// disk, which a backup may be reading, by its name.
bool may_be_a_backing_file(const Opening& opening) {
  const Handle& handle = *opening.handle;
  const bool is_like_the_last = std::ranges::all_of(
      opening.of_its_process(),
      [&](const Opening* other) { return other == &opening || other->is_locked_for_its_guest(); });
  return is_like_the_last && !handle.is_held_for(Access::exclusive) &&
         (opening.program() == Program::guest ||
          (handle.is_held_for(Access::shared) && !handle.is_being_handed_here()));
}

Task<bool> is_rewritable(const Opening& opening) {
  const std::shared_ptr<Volume> volume = opening.volume;
  const Result<std::string> mark =
      co_await volume->get_xattr(opening.handle->id(), "user.atsfs.rewritable");
  co_return mark == "1";
}

// With the lock that QEMU would take. If a writer has just come, it goes without.
Task<Status> forbid_writers(Opening& opening, std::function<bool(const Opening&)> is_still_due) {
  auto permit = co_await opening.file.lock_changes.acquire();
  const bool is_excepted = co_await is_rewritable(opening);
  if (is_excepted) co_return ok();
  const ByteLock lock{.range = qemu_forbids_writers,
                      .owner = opening.stand_in(),
                      .opening = opening.id(),
                      .process = opening.handle->token().process.id,
                      .user = opening.marks.user};
  if (opening.closing || opening.file.locks->conflict_with(lock)) co_return ok();
  const Status leased = co_await set_access(opening, Access::shared);
  if (!leased) co_return failed_with(leased, Code::busy) ? ok() : leased;
  const bool is_due = !opening.closing && is_still_due(opening);
  co_return co_await change_table(opening, [=](ByteLocks& locks) {
    if (is_due) locks.lock(lock);
  });
}

bool is_the_only_one_of_its_process(const Opening& opening) {
  return opening.of_its_process().size() == 1;
}

// For a guest that is about to write another file. The only lease that it may meet is its own,
// which is on its way out after a snapshot.
bool is_an_unlocked_backing_file(const OpenFiles& files, const Opening& opening) {
  const Handle& handle = *opening.handle;
  const Token& token = handle.token();
  const LocalWriters writers = files.writers_of(handle.id());
  return !token.is_open_for_writing && !token.has_run && opening.access() == Access::none &&
         runs_a_guest(opening.program()) && is_the_only_one_of_its_process(opening) &&
         !opening.file.locks->holds_exactly(opening.id(), qemu_reads) && !handle.is_suspended() &&
         !handle.is_being_handed_here() &&
         (writers == LocalWriters::nobody || writers == LocalWriters::newcomers) &&
         (token.has_written || !handle.is_held_for(Access::exclusive));
}

}  // namespace

Task<Status> unlock_for_guest(Opening& opening) {
  std::vector<LockOwner> stand_ins;
  for (const Opening* other : opening.of_its_process()) {
    if (other->is_locked_for_its_guest()) stand_ins.push_back(other->stand_in());
  }
  for (LockOwner owner : stand_ins) CO_TRY(co_await unlock(opening, owner, qemu_forbids_writers));
  co_return ok();
}

Task<Status> lock_for_guest(Opening& opening, bool is_for_writing) {
  if (!runs_a_guest(opening.program())) co_return ok();
  if (is_for_writing) co_return co_await unlock_for_guest(opening);
  if (!may_be_a_backing_file(opening) || !guard("backing_file_is_locked_for_its_guest"))
    co_return ok();
  co_return co_await forbid_writers(opening, [](const Opening&) { return true; });
}

Task<> lock_backing_files(OpenFiles& files, Opening& changing) {
  const bool has_a_lease = changing.handle->token().needs_lease();
  changing.was_empty |= changing.handle->size() == 0;
  changing.has_looked_beneath = !changing.was_empty;
  if (!guard("first_change_locks_backing_files")) co_return;
  const Process guest = changing.handle->token().process;
  for (FileId file : files.files_of(guest)) {
    Opening* const opening = files.find_latest(guest, file);
    if (!opening || !is_an_unlocked_backing_file(files, *opening)) continue;
    if (has_a_lease && opening->handle->is_being_handed_over()) continue;
    changing.has_looked_beneath = true;
    (void)co_await forbid_writers(*opening, is_the_only_one_of_its_process);
  }
}

}  // namespace atsfs::fuse
