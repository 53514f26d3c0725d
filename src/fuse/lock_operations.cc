// fcntl and flock locks. They exclude across hosts through src/locks, except for QEMU's: the two
// bytes by which it claims an image take a lease, so a live migration hands the image over by
// itself.
//
// A lock is granted only once its lease is held, and an unlock is answered only once its lease is
// given up. QEMU tells the migration's target to go ahead as soon as it has that answer.
#include <fcntl.h>

#include <algorithm>

#include "base/hooks.h"
#include "fuse/changes.h"
#include "fuse/request.h"
#include "image/image.h"
#include "machine/process.h"

namespace atsfs::fuse {
namespace {

using Kind = UserQuota::Kind;

constexpr Duration longest_wait_for_release = 2s;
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
  if (wait > Duration{}) co_await loop.sleep(wait);
}

// A QEMU whose migration has failed for a fence locks and tests its bytes again, and aborts if it
// cannot. One whose unlock fails believes that it still has the lock.
bool is_excused(Request request, const Opening& opening) {
  return request.filesystem.files.is_guests(opening);
}

Task<Status> test_lock(Request request, fuse_ino_t, fuse_file_info info, flock question) {
  Opening& opening = request.opening(info.fh);
  const ByteLock wanted = to_byte_lock(request, info, question);
  flock answer{.l_type = F_UNLCK};  // a process on another host has the id 0
  std::optional<LockedRange> conflict;
  if (auto local = opening.file.locks->conflict_with(wanted)) {
    conflict = local->lock();
    answer.l_pid = local->process;
  } else if (is_qemus_byte(wanted.range)) {
    if (!is_excused(request, opening)) CO_TRY(co_await opening.handle->vouch());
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

Task<Status> set_access(Opening& opening, Access access) {
  if (access == opening.access()) co_return opening.handle->check_awake();
  co_return co_await opening.handle->set_access(access);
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

// Makes a change that takes nothing from other hosts, and gives up what it has made needless.
template <typename Change>
Task<Status> change_table(Opening& opening, Change change) {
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

Task<Status> unlock(Opening& opening, LockOwner owner, ByteRange range) {
  auto permit = co_await opening.file.lock_changes.acquire();
  const std::shared_ptr<Volume> volume = opening.volume;
  co_await volume->wait_for_end_of_adoption(opening.handle->id());
  co_await end_turn_before_unlock(opening.file, owner, range);
  co_return co_await change_table(opening, [=](ByteLocks& locks) { locks.unlock(owner, range); });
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

Task<Status> serve_unlock(Request request, Opening& opening, ByteLock lock) {
  OpenFile& file = opening.file;
  bool stray = (lock.range == qemu_writes || lock.range == qemu_forbids_writers) &&
               !file.locks->holds_exactly(opening.id(), lock.range);
  CO_TRY(co_await unlock(opening, lock.owner, lock.range));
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
  if (lock.range == qemu_writes) opening.handle->hand_over();
  co_return request.reply_done();
}

// A migration's target opens the image while its source holds it. Only QEMU locks the byte for
// reading too; other programs may wait their turn through any number of writers. If the image was
// free, only its next holder can pass for the source.
Migration migration_of(const Opening& opening) {
  if (!opening.file.locks->holds_exactly(opening.id(), qemu_reads)) return {};
  const Token& token = opening.handle->token();
  const bool is_early = token.opened_during == Tenure{} && token.program == Program::incoming_guest;
  return {.source = is_early ? token.opened_before : token.opened_during};
}

// A paused target on this host has only this lock. Its source would get it too, and keep it when
// the rest of its `cont` fails, so that it would not be judged again after the target's writes.
Status check_nobody_has_taken_over(const Opening& source) {
  const Token& token = source.handle->token();
  ByteLocks& locks = *source.file.locks;
  if (!token.has_handed_over || !locks.holds_exactly(source.id(), qemu_reads)) return ok();
  const bool has_another_writer = std::ranges::any_of(source.file.openings, [&](const Opening& it) {
    return locks.holds_exactly(it.id(), qemu_writes) && it.handle->token().process != token.process;
  });
  // Otherwise that one shares the disk, and has had it all along.
  const bool would_be_overtaken = source.handle->image().writers_tenure() > token.seen_at_hand_over;
  if (!has_another_writer || !would_be_overtaken) return ok();
  return fail(Code::busy, "another QEMU on this host has the image that this one gave up");
}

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

// It may lock QEMU's other bytes even while it is suspended. A QEMU whose migration has failed for
// that locks them again, and aborts if it cannot.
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

// For a lock on one of QEMU's bytes. Code::busy or Code::superseded if it cannot have its lease.
// Whoever has asked to wait for it knows that the file may change meanwhile.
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
  CO_TRY(co_await set_access(opening, wanted));
  Status allowed;
  if (opening.access() > before) {
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    allowed = co_await locks->check_guest_is_welcome();
  }
  if (allowed && !waits) allowed = check_sought_end(opening);
  if (allowed && lock.range == qemu_writes) allowed = check_nobody_has_taken_over(opening);
  if (allowed && lock.range == qemu_writes) {
    allowed = opening.handle->begin_run(migration_of(opening));
  }
  if (!allowed) CO_TRY(co_await give_up_unlocked_leases(opening.file));
  if (allowed && opening.access() != Access::none) filesystem.files.forget_seek(opening);
  co_return allowed;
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

std::vector<Opening*> openings_of_its_process(const Opening& opening) {
  std::vector<Opening*> found;
  for (Opening& other : opening.file.openings) {
    if (!other.closing && other.handle->token().process == opening.handle->token().process)
      found.push_back(&other);
  }
  return found;
}

// The guest wants to write the file, or takes locks and so can speak for itself.
Task<Status> unlock_for_guest(Opening& opening) {
  std::vector<LockOwner> stand_ins;
  for (const Opening* other : openings_of_its_process(opening)) {
    if (other->is_locked_for_its_guest()) stand_ins.push_back(other->stand_in());
  }
  for (LockOwner owner : stand_ins) CO_TRY(co_await unlock(opening, owner, qemu_forbids_writers));
  co_return ok();
}

// QEMU also opens its own disk to read: before it wants to write, while it waits for a migration,
// and after one. A target can tell its source's backing file by the source's lease, and its own
// disk, which a backup may be reading, by its name.
bool may_be_a_backing_file(const Opening& opening) {
  const Handle& handle = *opening.handle;
  const bool is_like_the_last = std::ranges::all_of(
      openings_of_its_process(opening),
      [&](const Opening* other) { return other == &opening || other->is_locked_for_its_guest(); });
  return is_like_the_last && !handle.is_held_for(Access::exclusive) &&
         (opening.program() == Program::guest ||
          (handle.is_held_for(Access::shared) && !handle.is_being_handed_here()));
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
  if (lock.is_qemus() && runs_a_guest(opening.program()))
    CO_TRY(co_await unlock_for_guest(opening));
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

// With the lock that QEMU would take. If a writer has just come, it goes without.
Task<Status> forbid_writers(Opening& opening, std::function<bool(const Opening&)> is_still_due) {
  auto permit = co_await opening.file.lock_changes.acquire();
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
  return openings_of_its_process(opening).size() == 1;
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
