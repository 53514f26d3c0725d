// Byte-range locks. They exclude only processes on this host, except for the two bytes by which
// QEMU claims an image: those take a lease, so a live migration hands the image over by itself.
//
// A lock is granted only once its lease is held, and an unlock is answered only once its lease is
// given up. QEMU tells the migration's target to go ahead as soon as it has that answer.
#include <algorithm>

#include "base/hooks.h"
#include "serve/fuse/request.h"

namespace atsfs::fuse {
namespace {

constexpr size_t max_locks_per_file = 4096;
constexpr Duration longest_wait_for_release = 2s;
constexpr Duration lease_retry_interval = 1s;

ByteLock to_byte_lock(const flock& lock, const fuse_file_info& info) {
  uint64_t last = lock.l_len == 0 ? every_byte.last : lock.l_start + lock.l_len - 1;
  return {.range = {uint64_t(lock.l_start), last},
          .exclusive = lock.l_type == F_WRLCK,
          .owner = {info.lock_owner},
          .opening = {info.fh},
          .process = lock.l_pid};
}

void test_lock(fuse_req_t raw, fuse_ino_t, fuse_file_info* info, flock* lock) {
  auto conflict = Opening::from(info->fh).file.locks->conflict_with(to_byte_lock(*lock, *info));
  flock answer{.l_type = F_UNLCK};
  if (conflict) {
    auto [first, last] = conflict->range;
    answer.l_type = conflict->exclusive ? F_WRLCK : F_RDLCK;
    answer.l_start = off_t(first);
    answer.l_len = last == every_byte.last ? 0 : off_t(last - first + 1);
    answer.l_pid = conflict->process;
  }
  fuse_reply_lock(raw, &answer);
}

Task<Status> set_access(Opening& opening, Access access) {
  if (access == opening.access) co_return ok();
  opening.access = std::min(opening.access, access);  // even if it fails
  CO_TRY(co_await opening.handle->set_access(access));
  opening.access = access;
  co_return ok();
}

// A process's POSIX locks may have been taken through any of its openings.
Task<Status> give_up_unlocked_leases(OpenFile& file) {
  std::vector<Opening*> openings;  // none of these can finish closing while lock_changes is held
  for (Opening& opening : file.openings) {
    if (!opening.closing) openings.push_back(&opening);
  }
  for (Opening* opening : openings) {
    if (opening->closing) continue;
    Status status = co_await set_access(*opening, file.locks->access_for(opening->id()));
    if (!failed_with(status, Code::fenced)) CO_TRY(status);  // a fence has ended every lease
  }
  co_return ok();
}

Task<Status> unlock(OpenFile& file, LockOwner owner, ByteRange range) {
  auto permit = co_await file.lock_changes.acquire();
  file.locks->unlock(owner, range);
  file.changed.notify_all();
  co_return co_await give_up_unlocked_leases(file);
}

// A QEMU that gives an image up may close the descriptor that holds its locks, and then unlock
// through another that never held them. The kernel sends that close's RELEASE when it likes.
Task<> wait_for_closed_openings(Runtime& runtime, OpenFile& file) {
  auto is_leaving = [](const Opening& opening) {
    return opening.access != Access::none && (opening.flushed || opening.closing);
  };
  Instant deadline = runtime.now() + longest_wait_for_release;
  while (std::ranges::any_of(file.openings, is_leaving) && runtime.now() < deadline) {
    reached("unlock_waited_for_release");
    co_await file.changed.wait_for(deadline - runtime.now());
  }
}

Task<Status> serve_unlock(Request request, Opening& opening, ByteLock lock) {
  OpenFile& file = opening.file;
  bool stray = (lock.range == qemu_writes || lock.range == qemu_forbids_writers) &&
               !file.locks->holds_exactly(opening.id(), lock.range);
  CO_TRY(co_await unlock(file, lock.owner, lock.range));
  if (stray && guard("stray_unlock_waits_for_release")) {
    co_await wait_for_closed_openings(request.filesystem.host.loop(), file);
  }
  if (lock.range == qemu_writes) opening.gave_up_at = opening.handle->write_mark();
  co_return request.reply_done();
}

// A Handle notices only writes of other hosts, but a guest may also migrate within this one.
Status check_unwritten_since_unlock(Opening& opening) {
  if (opening.gave_up_at && *opening.gave_up_at != opening.handle->write_mark() &&
      guard("local_source_is_superseded")) {
    return fail(Code::superseded, "the image has been written since this QEMU gave it up");
  }
  opening.gave_up_at.reset();
  return ok();
}

// A migration's target opens the image while its source holds it. Whoever has taken it since, the
// source again or another guest, has made the target's memory old by writing. Only QEMU locks the
// byte for reading too; other programs may wait their turn through any number of writers.
Status check_next_after_source(const Opening& opening) {
  const Handle& image = *opening.handle;
  if (!opening.has_been_writer && opening.file.locks->holds_exactly(opening.id(), qemu_reads) &&
      image.is_written_after(image.opened_during()) && guard("late_target_is_superseded")) {
    return fail(Code::superseded, "the image has been written since this QEMU's migration");
  }
  return ok();
}

// False if a local process or another host stands in the way.
Task<Result<bool>> try_lock(Filesystem& filesystem, Opening& opening, ByteLock lock) {
  OpenFile& file = opening.file;
  auto permit = co_await file.lock_changes.acquire();
  if (file.locks->conflict_with(lock)) co_return false;

  ByteLocks after = *file.locks;
  after.lock(lock);
  Status leased = co_await set_access(opening, after.access_for(opening.id()));
  if (leased && lock.range == qemu_writes) {
    leased = check_next_after_source(opening);
    if (leased) leased = check_unwritten_since_unlock(opening);
    opening.has_been_writer |= leased.has_value();
    if (!leased) CO_TRY(co_await give_up_unlocked_leases(file));
  }
  if (failed_with(leased, Code::busy) || failed_with(leased, Code::superseded)) {
    filesystem.failures.report(leased.error(), opening.handle->id());
    co_return false;
  }
  CO_TRY(leased);
  file.locks->lock(lock);
  file.changed.notify_all();  // an exclusive lock may have become shared
  CO_TRY(co_await give_up_unlocked_leases(file));
  co_return true;
}

Task<Status> set_lock(Request request, fuse_ino_t, fuse_file_info info, flock wanted, int wait) {
  Opening& opening = Opening::from(info.fh);
  Signal& changed = opening.file.changed;
  ByteLock lock = to_byte_lock(wanted, info);
  const ByteLocks& locks = *opening.file.locks;
  const bool unlocks = wanted.l_type == F_UNLCK;
  if (locks.size() >= max_locks_per_file && (!unlocks || locks.would_split(lock))) {
    co_return request.reply_errno(ENOLCK);
  }
  if (unlocks) co_return co_await serve_unlock(request, opening, lock);

  auto wake = [](fuse_req_t, void* signal) { static_cast<Signal*>(signal)->notify_all(); };
  if (wait) fuse_req_interrupt_func(request.raw, wake, &changed);
  while (true) {
    CO_ASSIGN(bool granted, co_await try_lock(request.filesystem, opening, lock));
    if (granted) co_return request.reply_done();
    if (!wait) co_return request.reply_errno(EAGAIN);
    if (fuse_req_interrupted(request.raw)) co_return request.reply_errno(EINTR);
    if (request.filesystem.stopping) co_return request.reply_errno(ENOTCONN);
    co_await changed.wait_for(lease_retry_interval);
  }
}

}  // namespace

Task<Status> drop_locks(OpenFile& file, LockOwner owner) {
  if (!file.locks->holds_any(owner)) co_return ok();
  co_return co_await unlock(file, owner, every_byte);
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = test_lock;
  operations.setlk = route<set_lock>;
}

}  // namespace atsfs::fuse
