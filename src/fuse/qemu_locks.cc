#include "fuse/qemu_locks.h"

#include <algorithm>

#include "base/hooks.h"
#include "fuse/guest_tickets.h"
#include "fuse/lock_table.h"
#include "image/tickets.h"

namespace atsfs::fuse {
namespace {

constexpr Duration longest_wait_for_release = 2s;

// QEMU seeks to the end, then locks, and takes all beyond that end for zeros. On a local filesystem
// its lock fails at once beside a writer. Here it waits, while that writer goes on.
Status check_sought_end(const Opening& opening) {
  const std::optional<uint64_t> sought = opening.marks.sought_end;
  if (!sought || opening.access() == Access::none || *sought == opening.handle->size()) return ok();
  // One that takes no lock is not kept out, so no size would hold.
  const bool has_unlocked_writer =
      std::ranges::any_of(opening.file.openings, [](const Opening& it) {
        return !it.closing && !it.handle->is_suspended() && it.handle->token().has_changed &&
               it.access() == Access::none;
      });
  if (has_unlocked_writer || !guard("lock_vouches_for_the_sought_end")) return ok();
  return fail(Code::not_ready, "its size changed between a seek and a lock; start that again");
}

}  // namespace

bool is_guests_writer(const Filesystem& filesystem, const Opening& opening) {
  return opening.access() == Access::exclusive && filesystem.files.is_guests(opening);
}

// Only its executable spares a guest the record. A mere sign of QEMU keeps its right to a resume.
Showing showing_of(const Filesystem& filesystem, const Opening& opening, const ByteLock& lock) {
  const bool needs_the_record = is_qemus_byte_without_a_lease(lock.range) && !lock.exclusive &&
                                !runs_a_guest(opening.program());
  if (!needs_the_record) return Showing::by_a_lease;
  const bool may_be_qemu = filesystem.files.is_guests(opening) ||
                           opening.access() != Access::none || lock.range == qemu_reads ||
                           opening.file.locks->holds_exactly(opening.id(), qemu_reads);
  return may_be_qemu ? Showing::in_the_record : Showing::as_any_other;
}

Task<Status> take_lease(Filesystem& filesystem, Opening& opening, const ByteLock& lock,
                        bool waits) {
  Host& host = filesystem.host;
  if (is_guests_writer(filesystem, opening) && lock.range != qemu_writes) co_return ok();
  if (guard("qemus_lock_is_vouched_for")) CO_TRY(co_await opening.handle->vouch());
  ByteLocks after = *opening.file.locks;
  after.lock(lock);
  // Not the handle's, which an earlier daemon may have raised for this very request.
  const Access before = opening.file.locks->needs_of(opening.id()).access;
  const Access wanted = after.needs_of(opening.id()).access;
  // It may be an overlay, and no verdict counts this host's readers. On the mount, the locks of a
  // guest that waits keep it out.
  const bool begins_to_read_as_qemu =
      wanted == Access::shared && wanted > before && after.holds_exactly(opening.id(), qemu_reads);
  const bool is_kept_out_by_an_export = begins_to_read_as_qemu &&
                                        host.awaits_its_writer(opening.handle->id()) &&
                                        guard("waiting_export_keeps_overlays_out");
  if (is_kept_out_by_an_export) {
    co_return fail(Code::busy, "its exported guest waits for 'atsfs resume'; resume or end that");
  }
  if (wanted == Access::exclusive && wanted > before) {
    CO_TRY(co_await check_saved_bases(filesystem, opening));
    excuse_backing_file(host, opening);
    // QEMU also copies its locks to each new descriptor.
    if (std::ranges::count(opening.of_its_process(), Access::exclusive, &Opening::access) == 0)
      co_await host.link_watch().note_start(*opening.handle);
  }
  CO_TRY(co_await set_access(opening, wanted));
  Status allowed;
  if (opening.access() > before) {
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    allowed = co_await locks->check_guest_is_welcome();
  }
  if (allowed && !waits) allowed = check_sought_end(opening);
  if (allowed && lock.range == qemu_writes) allowed = opening.handle->begin_run();
  if (!allowed) CO_TRY(co_await give_up_unlocked_leases(opening.file));
  if (allowed && opening.access() != Access::none) filesystem.files.forget_seek(opening);
  co_return allowed;
}

Task<Status> end_unlocked_hold(Opening& opening) {
  auto is_due = [&] {
    const Token& token = opening.handle->token();
    return token.guest.is_holding && !token.has_run && !token.has_written &&
           !opening.handle->is_suspended() &&
           opening.file.locks->holds_exactly(opening.id(), qemu_reads) &&
           std::ranges::count(opening.of_its_process(), Access::exclusive, &Opening::access) == 0;
  };
  if (!is_due()) co_return ok();
  auto permit = co_await opening.file.lock_changes.acquire();
  if (!is_due()) co_return ok();
  co_return co_await tickets::end_hold(*opening.handle);
}

// A QEMU that gives an image up may close the descriptor that holds its locks, and then unlock
// through another that never held them. The kernel sends that close's RELEASE when it likes,
// and perhaps none is due. Once it has come, the release takes as long as the array does.
Task<> wait_for_closed_openings(Runtime& runtime, OpenFile& file) {
  auto is_releasing = [](const Opening& opening) {
    return opening.closing && opening.closes_a_lease;
  };
  auto may_be_closed = [](const Opening& opening) {
    return !opening.closing && opening.marks.flushed && opening.access() != Access::none;
  };
  const Instant deadline = runtime.now() + longest_wait_for_release;
  for (;;) {
    if (std::ranges::any_of(file.openings, is_releasing)) {
      co_await file.changed.wait();
    } else if (std::ranges::any_of(file.openings, may_be_closed) && runtime.now() < deadline) {
      co_await file.changed.wait_for(deadline - runtime.now());
    } else {
      co_return;
    }
    reached("unlock_waited_for_release");
  }
}

}  // namespace atsfs::fuse
