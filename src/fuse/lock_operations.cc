// fcntl and flock locks. They exclude across hosts through src/locks, except for QEMU's: see
// qemu_locks.h.
#include <fcntl.h>

#include <algorithm>

#include "base/hooks.h"
#include "fuse/arriving_readers.h"
#include "fuse/backing_files.h"
#include "fuse/changes.h"
#include "fuse/fenced_links.h"
#include "fuse/guest_tickets.h"
#include "fuse/leaseless_locks.h"
#include "fuse/lock_table.h"
#include "fuse/qemu_locks.h"
#include "fuse/request.h"
#include "guest/plugged_disks.h"
#include "image/image.h"
#include "image/tickets.h"
#include "machine/process.h"

namespace atsfs::fuse {
namespace {

using Kind = UserQuota::Kind;

constexpr Duration lease_retry_interval = 1s;
// A flock ends at the RELEASE of its file, which close(2) on another host has not waited for.
constexpr Duration first_wait_for_close = 4ms, last_wait_for_close = 128ms;

ByteLock to_byte_lock(Request request, const fuse_file_info& info, LockedRange lock) {
  const fuse_ctx* caller = fuse_req_ctx(request.raw);
  return {.range = lock.range,
          .exclusive = lock.exclusive,
          .owner = {info.lock_owner},
          .opening = {info.fh},
          .process = caller->pid,
          .user = caller->uid};
}

ByteLock to_byte_lock(Request request, const fuse_file_info& info, const flock& lock) {
  uint64_t last = lock.l_len == 0 ? every_byte.last : lock.l_start + (lock.l_len - 1);
  ByteLock result = to_byte_lock(
      request, info, LockedRange{{uint64_t(lock.l_start), last}, lock.l_type == F_WRLCK});
  result.process = lock.l_pid;  // the caller's is a thread's
  return result;
}

size_t entries_of(const OpenFile& file) { return file.locks->size() + file.openings.size(); }

Task<> wait_for_turn(Request request, size_t entries) {
  EventLoop& loop = request.filesystem.host.loop();
  const Duration wait =
      request.filesystem.files.quota().take_turn(request.user(), entries, loop.now());
  if (wait == Duration{}) co_return;
  reached("lock_call_waited_for_its_turn");
  co_await loop.sleep(wait);
}

// A QEMU whose migration has failed for a fence locks and tests its bytes again, and aborts if it
// cannot. One whose unlock fails believes that it still has the lock.
bool is_excused(Request request, const Opening& opening) {
  return request.filesystem.files.is_guests(opening);
}

// A fenced guest whose disk another host has had since can never be resumed. Its locks would only
// keep out that disk's present guest, if it migrates here.
std::optional<ByteLock> local_conflict(Opening& asker, const ByteLock& wanted) {
  const std::optional<ByteLock> first = asker.file.locks->conflict_with(wanted);
  if (!first || !is_qemus_byte(wanted.range) || !asker.handle->is_leased()) return first;
  const Finding disk = asker.handle->image().finding();
  ByteLocks others = *asker.file.locks;
  for (const Opening& other : asker.file.openings) {
    if (other.handle->is_suspended() && is_taken(other.handle->token(), disk))
      others.drop_opening(other.id());
  }
  return others.conflict_with(wanted);
}

Task<Status> test_lock(Request request, fuse_ino_t, fuse_file_info info, flock question) {
  Opening& opening = request.opening(info.fh);
  const ByteLock wanted = to_byte_lock(request, info, question);
  flock answer{.l_type = F_UNLCK};  // a process on another host has the id 0
  std::optional<LockedRange> conflict;
  if (auto local = local_conflict(opening, wanted)) {
    conflict = local->lock();
    answer.l_pid = local->process;
  } else if (is_qemus_byte(wanted.range)) {
    if (!is_excused(request, opening)) CO_TRY(co_await opening.handle->vouch());
    CO_TRY(co_await end_unlocked_hold(opening));
    CO_ASSIGN(const bool is_welcome,
              co_await show_leaseless_locks(request.filesystem.host, opening));
    if (!is_welcome) conflict = LockedRange{qemus_bytes, true};
  } else {
    UserQuota& quota = request.filesystem.files.quota();
    if (quota.is_used_up(wanted.user, Kind::lock)) co_return request.reply_errno(ENOLCK);
    UserQuota::Charges running(quota);
    running.add(wanted.user, Kind::lock);
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    CO_ASSIGN(conflict, co_await locks->find_remote_holder(wanted.lock()));
    if (!conflict) {
      CO_ASSIGN(conflict, co_await locks->find_guest(wanted.lock()));
    }
  }
  if (conflict) {
    auto [first, last] = conflict->range;
    answer.l_type = conflict->exclusive ? F_WRLCK : F_RDLCK;
    answer.l_start = off_t(first);
    answer.l_len = last == every_byte.last ? 0 : off_t(last - first + 1);
  }
  fuse_reply_lock(request.raw, &answer);
  co_return ok();
}

// Its guest writes no file here, so a save shows only as it lets writers in.
bool only_reads(OpenFiles& files, const Opening& opening) {
  const Process guest = opening.handle->token().process;
  return files.is_guests(opening) && std::ranges::none_of(files.files_of(guest), [&](FileId file) {
           const Opening* const latest = files.find_latest(guest, file);
           return latest && latest->handle->token().was_open_for_writing;
         });
}

Task<Status> serve_unlock(Request request, Opening& opening, ByteLock lock) {
  OpenFile& file = opening.file;
  bool stray = (lock.range == qemu_writes || lock.range == qemu_forbids_writers) &&
               !file.locks->holds_exactly(opening.id(), lock.range);
  Host& host = request.filesystem.host;
  Instant link_is_seen{};
  if (lock.range == qemu_writes)
    link_is_seen = co_await host.link_watch().note_stop(*opening.handle);
  if (lock.range == qemu_forbids_writers && !stray && only_reads(request.filesystem.files, opening))
    co_await note_save(host.loop(), opening.handle->token().process);
  co_await show_locks_that_outlast(opening, lock.owner, lock.range);
  const Status unlocked = co_await unlock(opening, lock.owner, lock.range);
  // It has taken effect, and its release is tried again. After an error QEMU keeps its other locks.
  const bool is_the_arrays =
      failed_with(unlocked, Code::io) || failed_with(unlocked, Code::not_ready);
  const bool is_only_late =
      is_the_arrays && is_qemus_byte(lock.range) && runs_a_guest(opening.program());
  if (is_only_late) request.filesystem.failures.report(unlocked.error(), opening.handle->id());
  if (!is_only_late) CO_TRY(unlocked);
  const bool must_hear =
      opening.handle->takes_turns() || (is_qemus_byte(lock.range) && !is_excused(request, opening));
  if (must_hear && opening.handle->is_suspended()) {
    // The holder of a mere lock file has no other way to learn of it.
    co_return fail(Code::fenced, "this host was fenced, and its locks ended then");
  }
  const bool must_wait_for_release = stray && guard("stray_unlock_waits_for_release");
  if (must_wait_for_release) {
    co_await wait_for_closed_openings(request.filesystem.host.loop(), file);
  }
  if (lock.range == qemu_writes) {
    opening.handle->hand_over();
    (void)co_await publish_links_after_a_fence(request, opening);  // or its target is refused
  }
  // The connection stays open for as long as QEMU waits for this answer.
  if (link_is_seen > host.loop().now() && tickets::may_have_an_untold_target(*opening.handle))
    co_await host.loop().sleep(link_is_seen - host.loop().now());
  co_return request.reply_done();
}

// False if a local process or another host stands in the way.
Task<Result<bool>> try_lock(Filesystem& filesystem, Opening& opening, ByteLock lock,
                            FileLocks::Waiter* waiter = nullptr) {
  OpenFile& file = opening.file;
  auto permit = co_await file.lock_changes.acquire();
  if (is_qemus_byte(lock.range)) {
    if (file.locks->conflict_with(lock)) co_return false;
    if (lock.cannot_exclude()) {
      const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
      CO_ASSIGN(const auto holder, co_await locks->find_remote_holder(lock.lock()));
      if (holder && !is_qemus_byte(holder->range)) co_return false;
      co_return fail(Code::unsupported, "byte {} is one of QEMU's, and can only be shared",
                     lock.range.first);
    }
    Status leased = co_await take_lease(filesystem, opening, lock, waiter);
    if (failed_with(leased, Code::busy) || failed_with(leased, Code::superseded)) {
      filesystem.failures.report(leased.error(), opening.handle->id());
      co_await explain_missing_ticket(filesystem, opening);
      co_return false;
    }
    CO_TRY(leased);
  }
  Result<bool> granted;
  bool stays_here = lock.is_qemus() && lock.showing == Showing::by_a_lease;
  if (!stays_here) {
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    granted = co_await locks->try_lock(*opening.handle, lock, waiter);
    // Nobody can have a lock from a damaged record, and a resume enters what a fence has kept out.
    // A tool that only reads must be able to copy an image off a full array.
    stays_here =
        lock.is_qemus() && !file.locks->conflict_with(lock) &&
        (failed_with(granted, Code::damaged) ||
         (failed_with(granted, Code::no_space) && !opening.handle->token().is_open_for_writing) ||
         (failed_with(granted, Code::fenced) && is_guests_writer(filesystem, opening)));
  }
  if (stays_here) {
    CO_TRY(co_await change_table(opening, [=](ByteLocks& locks) { locks.lock(lock); }));
    co_return true;
  }
  if (granted == false && file.locks->conflict_with(lock)) co_return false;  // nothing has changed
  file.charges.recount(*file.locks);
  if (granted == true) file.changed.notify_all();  // an exclusive lock may have become shared
  CO_TRY(co_await give_up_unlocked_leases(file));
  co_return granted;
}

// These two return an errno, or 0.
Task<Result<int>> lock_now(Request request, Opening& opening, ByteLock lock) {
  EventLoop& loop = request.filesystem.host.loop();
  for (Duration rest = first_wait_for_close;; rest = 2 * std::min(rest, last_wait_for_close)) {
    CO_ASSIGN(bool granted, co_await try_lock(request.filesystem, opening, lock));
    if (granted) co_return 0;
    const bool may_be_closed = lock.range == flock_byte &&
                               !opening.file.locks->conflict_with(lock) &&
                               rest <= last_wait_for_close;
    const bool is_patient = lock.is_qemus() && !request.connection.stopping &&
                            loop.now() < request.arrived + request.connection.terms.wait;
    if (!may_be_closed && !is_patient) co_return EAGAIN;
    co_await loop.sleep(rest);
  }
}

Task<Result<int>> wait_for_lock(Request request, Opening& opening, ByteLock lock,
                                FileLocks& locks) {
  OpenFile& file = opening.file;
  auto wake = [](fuse_req_t, void* signal) { static_cast<Signal*>(signal)->notify_all(); };
  fuse_req_interrupt_func(request.raw, wake, &file.changed);
  FileLocks::Waiter waiter(locks);
  while (true) {
    CO_ASSIGN(bool granted, co_await try_lock(request.filesystem, opening, lock, &waiter));
    if (granted) co_return 0;
    if (fuse_req_interrupted(request.raw)) co_return EINTR;
    if (request.connection.stopping) co_return ENOTCONN;
    request.note.inheritances = 0;  // it may wait through any number of restarts
    const bool is_held_here = bool(file.locks->conflict_with(lock));
    const bool polls =
        (!is_qemus_byte(lock.range) || lock.showing != Showing::by_a_lease) && !is_held_here;
    const Duration until_poll = waiter.next_attempt() - request.filesystem.host.loop().now();
    co_await file.changed.wait_for(polls ? std::max<Duration>(until_poll, 1ms)
                                         : lease_retry_interval);
    // Each change wakes every waiter, so one that has walked no openings must not pay for them.
    co_await wait_for_turn(request, is_held_here ? file.locks->size() : entries_of(file));
  }
}

Task<Status> serve_lock(Request request, Opening& opening, ByteLock lock, bool wait) {
  Filesystem& filesystem = request.filesystem;
  lock.showing = showing_of(filesystem, opening, lock);
  const Kind kind = lock.is_qemus() ? Kind::qemus_lock : Kind::lock;
  UserQuota& quota = filesystem.files.quota();
  if (opening.file.charges.is_used_up(lock.user, kind) ||
      (wait && quota.is_used_up(lock.user, Kind::lock))) {
    co_return request.reply_errno(ENOLCK);
  }
  if (lock.is_qemus() && lock.range == qemu_reads) {
    CO_TRY(co_await request.assign_to_locker(opening, process_of(lock.process)));
    lock.showing = showing_of(filesystem, opening, lock);
  }
  if (lock.is_qemus() && lock.range == qemu_forbids_writers) {
    CO_TRY(co_await admit_arriving_reader(filesystem, opening));
    CO_TRY(co_await admit_if_it_has_loadvm(filesystem, opening));
  }
  if (lock.is_qemus() && runs_a_guest(opening.program()))
    CO_TRY(co_await note_guests_lock(filesystem, opening, lock.range));
  UserQuota::Charges running(quota);
  running.add(lock.user, wait ? Kind::lock : kind);
  Result<int> answer;
  if (wait) {
    // A resume may move the opening on while this waits, and `locks` points into its Volume.
    const std::shared_ptr<Volume> volume = opening.volume;
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    answer = co_await wait_for_lock(request, opening, lock, *locks);
    if (!locks->is_settled()) (void)co_await locks->settle();  // gives up its place in line
  } else {
    answer = co_await lock_now(request, opening, lock);
  }
  if (failed_with(answer, Code::too_large) || failed_with(answer, Code::unsupported)) {
    filesystem.failures.report({Code::no_space, answer.error().message}, opening.handle->id());
    answer = ENOLCK;
  }
  CO_TRY(answer);
  // What the lock's last holder appended. Under QEMU's lease that needs no command.
  if (*answer == 0 && (!lock.is_qemus() || opening.access() != Access::none)) {
    co_await filesystem.size_refresher.refresh(opening.handle->id());
  }
  if (*answer == 0 && !lock.is_qemus()) {
    co_await lower_shrunk_node(filesystem, opening);
    co_await opening.file.pages->drop(filesystem.notices, every_byte);
  }
  co_return request.reply_errno(*answer);
}

Task<Status> set_lock(Request request, fuse_ino_t, fuse_file_info info, flock wanted, int wait) {
  Opening& opening = request.opening(info.fh);
  co_await wait_for_turn(request, entries_of(opening.file));
  const ByteLock lock = to_byte_lock(request, info, wanted);
  if (wanted.l_type != F_UNLCK) co_return co_await serve_lock(request, opening, lock, wait);
  if (opening.file.locks->would_split(lock) &&
      opening.file.charges.is_used_up(lock.user, Kind::lock)) {
    co_return request.reply_errno(ENOLCK);
  }
  co_return co_await serve_unlock(request, opening, lock);
}

Task<Status> set_flock(Request request, fuse_ino_t, fuse_file_info info, int operation) {
  Opening& opening = request.opening(info.fh);
  co_await wait_for_turn(request, entries_of(opening.file));
  const ByteLock lock =
      to_byte_lock(request, info, LockedRange{flock_byte, bool(operation & LOCK_EX)});
  if (operation & LOCK_UN) co_return co_await serve_unlock(request, opening, lock);
  // As in Linux, an upgrade lets go first. Otherwise two readers would wait for each other.
  if (lock.exclusive && !opening.file.locks->stands_in_the_way(lock.owner, {flock_byte, false})) {
    CO_TRY(co_await unlock(opening, lock.owner, flock_byte));
  }
  co_return co_await serve_lock(request, opening, lock, !(operation & LOCK_NB));
}

}  // namespace

Task<Status> drop_locks(Opening& opening, LockOwner owner, bool is_inherited) {
  // An earlier daemon may have dropped them, and not yet their lease.
  if (!is_inherited && !opening.file.locks->holds_any(owner)) co_return ok();
  co_return co_await unlock(opening, owner, every_byte);
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = route<test_lock>;
  operations.setlk = route<set_lock>;
  operations.flock = route<set_flock>;
}

}  // namespace atsfs::fuse
