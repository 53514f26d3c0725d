#include "fuse/backing_files.h"

#include <algorithm>

#include "base/hooks.h"
#include "fuse/lock_table.h"
#include "image/early_reads.h"
#include "image/image.h"
#include "image/tickets.h"
#include "layout/qcow2.h"

namespace atsfs::fuse {
namespace {

constexpr Duration wait_for_a_close = 2s, gap_between_looks = 20ms;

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
  const bool was_its_disk = opening.handle->user().reads_its_former_disk();
  const Status leased = co_await set_access(opening, Access::shared);
  if (!leased) co_return failed_with(leased, Code::busy) ? ok() : leased;
  // With no lease, its reads go on being judged.
  const bool has_changed = was_its_disk && !opening.closing &&
                           opening.handle->image().has_outdated(opening.handle->token().guest);
  const bool is_due = !opening.closing && !has_changed && is_still_due(opening);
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

// The last part of the name. Empty unless it is a qcow2 overlay.
Task<Result<std::string>> read_name_of_base(Handle& image) {
  constexpr uint64_t place_field = 8, length_field = 16, longest_name = 1023;
  Bytes bytes(sector_bytes);
  iovec into = as_iovec(bytes);
  CO_TRY(co_await image.read(0, {&into, 1}));
  const uint64_t place = qcow2::number_at(bytes, place_field, 8);
  const uint64_t length = qcow2::number_at(bytes, length_field, 4);
  if (!qcow2::Header::parse(bytes) || place == 0 || place >= image.size() || length == 0 ||
      length > longest_name)
    co_return std::string();
  bytes = Bytes(length);
  into = as_iovec(bytes);
  CO_TRY(co_await image.read(place, {&into, 1}));
  const std::string path(bytes.begin(), bytes.end());
  co_return path.substr(path.rfind('/') + 1);
}

bool takes_locks(const Opening* opening) {
  return opening && opening->file.locks->holds_exactly(opening->id(), qemu_reads);
}

enum class Overlays : uint8_t { without_locks, all };

// An overlay that takes no locks cannot speak for itself.
// Through handles of its own, since the guest may close its other files meanwhile.
Task<Result<bool>> is_named_as_a_base(Filesystem& filesystem, Process guest, FileId base,
                                      Overlays overlays = Overlays::without_locks) {
  std::set<FileId> others = filesystem.files.files_of(guest);
  std::erase_if(others, [&](FileId file) {
    return file == base || (overlays == Overlays::without_locks &&
                            takes_locks(filesystem.files.find_latest(guest, file)));
  });
  if (others.empty()) co_return false;
  const std::shared_ptr<Volume> volume = filesystem.host.volume();
  const Result<std::string> path = co_await volume->path_of(base);
  if (failed_with(path, Code::stale)) co_return false;
  CO_TRY(path);
  for (const FileId other : others) {
    // What cannot be read is of no use to QEMU either, and fails by itself.
    const Result<std::unique_ptr<Handle>> overlay = co_await volume->open(other);
    if (!overlay) continue;
    const Result<std::string> name = co_await read_name_of_base(**overlay);
    (void)co_await (*overlay)->close();  // it has changed no content
    if (name == path->substr(path->rfind('/') + 1)) co_return true;
  }
  co_return false;
}

// Its guest has never written it, so a writer is somebody else.
bool is_only_read(const Opening& opening) {
  const Token& token = opening.handle->token();
  return !token.is_open_for_writing && !token.guest.has_held && !opening.handle->is_suspended() &&
         is_the_only_one_of_its_process(opening);
}

// A reader lease waits for a close that is on its way, and for the takeover of a silent writer.
Task<Status> check_has_no_writer(Host& host, FileId base) {
  const std::shared_ptr<Volume> volume = host.volume();
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(base));
  Status status = co_await handle->set_access(Access::shared);
  const Instant deadline = host.loop().now() + wait_for_a_close;
  while (status && handle->image().users().need_writer()) {
    if (host.loop().now() >= deadline)
      status = fail(Code::busy, "a process on this host is writing the file");
    co_await host.loop().sleep(gap_between_looks);
  }
  (void)co_await handle->close();  // it has changed no content
  if (status) co_return ok();
  co_return fail(status.error().code, "an overlay cannot start on its backing file: {}",
                 status.error().message);
}

Error has_a_writer() {
  return {Code::busy,
          "a guest with no locks cannot read a file that had a writer; start it again, "
          "or set the file's user.atsfs.rewritable to 1"};
}

// It waits for a close that is on its way, but claims nothing.
Task<Result<bool>> becomes_free(EventLoop& loop, Handle& handle) {
  for (const Instant deadline = loop.now() + wait_for_a_close;;) {
    const std::shared_ptr<Image> image = handle.image().shared_from_this();
    CO_TRY(co_await image->refresh());
    if (handle.is_being_handed_over()) co_return false;
    if (!handle.is_held_for(Access::exclusive)) co_return true;
    if (loop.now() >= deadline) co_return false;
    co_await loop.sleep(gap_between_looks);
  }
}

// It had no writer as that guest opened it.
bool may_be_an_arrivals_base(const Opening& opening) {
  const Credential& shown = opening.handle->token().guest.credential;
  return shown.is_missing() && shown.tenure != Tenure{} && is_only_read(opening);
}

}  // namespace

Task<> keep_bases_of_an_arrival(Filesystem& filesystem, Opening& opening) {
  OpenFiles& files = filesystem.files;
  Handle& handle = *opening.handle;
  const Process guest = handle.token().process;
  if (handle.token().guest.credential.is_missing() && is_only_read(opening)) {
    const Credential dated = missing_as_of_now(handle);
    bool is_excepted = dated.tenure == Tenure{};
    if (!is_excepted) is_excepted = co_await is_rewritable(opening);
    if (!is_excepted && handle.token().guest.credential.is_missing()) tickets::show(handle, dated);
  }
  for (const FileId file : files.files_of(guest)) {
    Opening* base = files.find_latest(guest, file);
    if (!base || !may_be_an_arrivals_base(*base) || base->access() != Access::none) continue;
    const Result<bool> is_named =
        co_await is_named_as_a_base(filesystem, guest, file, Overlays::all);
    base = files.find_latest(guest, file);
    // If that fails, a write is still noticed.
    if (base && is_named == true) (void)co_await forbid_writers(*base, is_only_read);
  }
}

Task<Status> note_guests_lock(Filesystem& filesystem, Opening& opening, ByteRange range) {
  const Credential shown = opening.handle->token().guest.credential;
  if (shown.is_missing() && shown.tenure != Tenure{})
    tickets::show(*opening.handle, judged_at_its_lock(shown));
  if (range != qemu_writes && may_be_an_arrivals_base(opening) &&
      opening.is_locked_for_its_guest()) {
    const Result<bool> is_named = co_await is_named_as_a_base(
        filesystem, opening.handle->token().process, opening.handle->id(), Overlays::all);
    if (is_named == true) co_return ok();
  }
  co_return co_await unlock_for_guest(opening);
}

Task<Status> check_named_bases(Filesystem& filesystem, Process guest) {
  OpenFiles& files = filesystem.files;
  for (const FileId file : files.files_of(guest)) {
    Opening* base = files.find_latest(guest, file);
    if (!base || !is_only_read(*base) || !base->handle->is_held_for(Access::exclusive) ||
        takes_locks(base))
      continue;
    CO_ASSIGN(const bool is_named, co_await is_named_as_a_base(filesystem, guest, file));
    if (!is_named) continue;
    CO_TRY(co_await check_has_no_writer(filesystem.host, file));
    base = files.find_latest(guest, file);
    if (base) CO_TRY(co_await forbid_writers(*base, is_only_read));
  }
  co_return ok();
}

Task<Status> lock_if_named_as_a_base(Filesystem& filesystem, Opening& base) {
  const Process guest = base.handle->token().process;
  const FileId file = base.handle->id();
  if (!is_only_read(base) || base.access() != Access::none || base.handle->is_being_handed_here() ||
      takes_locks(&base))
    co_return ok();
  // An error of the array's must not keep it from running, so its first change makes up for that.
  const Result<bool> is_named = co_await is_named_as_a_base(filesystem, guest, file);
  if (is_named != true) co_return ok();
  const Status unwritten = co_await check_has_no_writer(filesystem.host, file);
  if (!unwritten) co_return failed_with(unwritten, Code::busy) ? unwritten : ok();
  const Status kept = co_await forbid_writers(base, is_only_read);
  co_return failed_with(kept, Code::superseded) ? kept : ok();
}

Task<Status> lock_before_a_read(Request request, Opening& opening, uint64_t offset) {
  Filesystem& filesystem = request.filesystem;
  const Handle& handle = *opening.handle;
  std::vector<Opening*> own = opening.of_its_process();
  auto is_for_writing = [](const Opening* any) { return any->handle->token().is_open_for_writing; };
  // A target reads its own disk beside its source.
  const Credential shown = handle.token().guest.credential;
  bool is_arriving =
      opening.program() != Program::guest &&
      (shown.names_a_hold() || !filesystem.host.link_watch().has_arrived(handle.token().process));
  // One that writes nothing here never arrives, and the operator's word covers no later write.
  if (is_arriving && shown.kind == Credential::Kind::needless && offset != 0 &&
      !handle.is_held_for(Access::exclusive) && !handle.is_being_handed_here() &&
      std::ranges::none_of(own, is_for_writing) && std::ranges::none_of(own, takes_locks)) {
    const Startup startup =
        co_await filesystem.programs.startup_of(handle.token().process.id, opening.marks.user);
    is_arriving = startup != Startup::over;
    own = opening.of_its_process();
  }
  if (is_arriving || handle.is_suspended() || std::ranges::any_of(own, is_for_writing) ||
      !guard("base_is_locked_before_a_read"))
    co_return ok();
  if (opening.has_met_a_writer) co_return fail(has_a_writer());
  bool needs_no_lock = std::ranges::any_of(own, takes_locks);
  // QEMU probes each file's start before it takes its locks, or opens its own disk to write.
  if (!needs_no_lock && offset == 0) {
    if (!handle.is_held_for(Access::exclusive)) co_return ok();
    const Startup startup =
        co_await filesystem.programs.startup_of(handle.token().process.id, opening.marks.user);
    if (startup != Startup::over) co_return ok();
  }
  if (!needs_no_lock) needs_no_lock = co_await is_rewritable(opening);
  if (needs_no_lock) {
    opening.reads_without_a_lease = true;
    filesystem.files.keep(opening);
    co_return ok();
  }
  CO_ASSIGN(const bool is_free, co_await becomes_free(filesystem.host.loop(), *opening.handle));
  if (is_free) CO_TRY(co_await forbid_writers(opening, [](const Opening&) { return true; }));
  if (opening.access() != Access::none) co_return ok();
  // A later try could fall into that writer's switchover, and take its disk.
  opening.has_met_a_writer = true;
  co_return fail(has_a_writer());
}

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

// As it starts, QEMU also opens its own disk first to read.
Task<> note_commit(Request request, Opening& opening, bool is_for_writing) {
  const Token& token = opening.handle->token();
  if (!runs_a_guest(opening.program()) || token.guest.credential.is_missing()) co_return;
  bool is_a_base = std::ranges::any_of(opening.of_its_process(),
                                       [](const Opening* any) { return any->marks.had_readers; });
  if (!is_a_base && is_for_writing &&
      std::ranges::any_of(opening.of_its_process(), &Opening::is_locked_for_its_guest)) {
    const Startup startup = co_await request.filesystem.programs.startup_of(
        pid_t(request.header.pid), request.header.uid);
    is_a_base = startup == Startup::over;
  }
  if (!is_a_base) co_return;
  for (Opening* each : opening.of_its_process()) {
    each->marks.had_readers = true;
    request.filesystem.files.keep(*each);
  }
}

// It may have become the guest's own disk, and then a migration must find it free.
Task<> lock_after_a_commit(Opening& closing) {
  auto is_due = [](const Opening& opening) {
    const Handle& handle = *opening.handle;
    auto speaks_for_it = [](const Opening* any) {
      const Token& token = any->handle->token();
      return token.is_open_for_writing || token.has_run || takes_locks(any) ||
             any->is_locked_for_its_guest();
    };
    return opening.marks.had_readers && !handle.is_suspended() && !handle.is_being_handed_over() &&
           !handle.token().guest.credential.is_missing() && !handle.token().has_let_go &&
           std::ranges::none_of(opening.of_its_process(), speaks_for_it);
  };
  if (!closing.marks.had_readers) co_return;
  const std::vector<Opening*> left = closing.of_its_process();
  if (!left.empty() && is_due(*left.back())) (void)co_await forbid_writers(*left.back(), is_due);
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
