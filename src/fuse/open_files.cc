#include "fuse/open_files.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <vector>

#include "base/hooks.h"
#include "fuse/backing_files.h"
#include "image/users.h"
#include "machine/process.h"

namespace atsfs::fuse {
namespace {

constexpr size_t parallel_wakes = 256;
constexpr std::string_view lost_disk =
    "this guest closed the disk while it was stopped or refused, or lost it with an earlier mount";

struct SavedOpening {
  SavedToken token;
  Marks marks;
};

Task<Status> lock_again(Opening& opening) {
  const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
  co_return co_await locks->enter_again(opening.id());
}

}  // namespace

std::shared_ptr<FileLocks> Opening::cluster_locks() const {
  return volume->locks(*handle, file.locks);
}

bool Opening::is_locked_for_its_guest() const { return file.locks->holds_any(stand_in()); }

std::vector<Opening*> Opening::of_its_process() const {
  std::vector<Opening*> found;
  for (Opening& other : file.openings) {
    if (!other.closing && other.handle->token().process == handle->token().process)
      found.push_back(&other);
  }
  return found;
}

bool Opening::may_be_resumed() const {
  return handle->is_suspended() && !handle->user().has_lost_its_file && !marks.is_given_up;
}

OpenFiles::OpenFiles(Host& host, KeptRecords& kept) : host_(host), kept_(kept) {
  for (const auto& [id, saved] : kept.all<SavedOpening>(Shelf::openings)) {
    const std::optional<Token> token = load_token(saved.token);
    ATSFS_ASSERT(token);
    inherited_[token->file].openings[{id}] = {*token, saved.marks};
    inherited_[token->file].locks = host.locks(token->file);
  }
  for (const auto& [inode, lock] : kept.all<ByteLock>(Shelf::locks)) {
    // A daemon that died in a close has left locks with no opening.
    auto file = inherited_.find(FileId::from_inode_number(inode));
    if (file == inherited_.end()) kept.erase(Shelf::locks, inode);
    if (file == inherited_.end() || !file->second.openings.contains(lock.opening)) continue;
    file->second.locks->lock(lock);
    if (lock.life) file->second.lock_holders.insert(lock.opening);
  }
}

void OpenFiles::list_inherited_files(std::vector<InheritedFile>& inherited_files) const {
  if (!guard("open_files_are_adopted")) return;
  for (const auto& [id, file] : inherited_) {
    for (const auto& [number, saved] : file.openings) {
      inherited_files.push_back({id, saved.first.lineage, file.locks});
    }
  }
}

Task<> OpenFiles::carry_on() {
  ATSFS_ASSERT(files_.empty());
  const std::shared_ptr<Volume> volume = host_.volume();
  std::vector<Opening*> openings;
  for (const auto& [id, file] : std::exchange(inherited_, {})) {
    for (const auto& [number, saved] : file.openings) {
      Opening& opening = add(number, volume, volume->restore(saved.first), saved.second);
      opening.marks.has_truncated = false;  // nobody knows whether that answer got out
      opening.may_be_undoing = true;
      opening.changes = opening.has_looked_beneath = saved.first.has_changed;
      const bool has_lost_locks = file.lock_holders.contains(number) && !volume->adopted(id).locks;
      if (has_lost_locks) opening.handle->note_fence();
      if (saved.first.guest.credential.is_a_guests())
        host_.link_watch().add(*opening.handle, opening.marks.user);
      openings.push_back(&opening);
    }
    if (!volume->adopted(id).locks) file.locks->pass_to({});
    keep_locks(id);
    files_.at(id).charges.recount(*file.locks);
  }
  TaskGroup wakes(host_.loop());
  for (Opening* opening : openings) {
    co_await wakes.wait_until_fewer_than(parallel_wakes);
    wakes.spawn(wake(*opening));
  }
  (void)co_await wakes.join();
}

Task<> OpenFiles::wake(Opening& opening) {
  const Status woken = co_await opening.volume->carry_on(*opening.handle);
  if (woken || failed_with(woken, Code::stale)) co_return;
  spdlog::error("inode {} is open in process {}, and fails unless it is resumed: {}",
                opening.handle->id().inode_number(), opening.handle->token().process.id,
                woken.error().message);
}

Status OpenFiles::check_room(uint32_t user, FileId id) const {
  constexpr auto kind = UserQuota::Kind::opening;
  const OpenFile* file = find(id);
  if (!(file ? file->charges.is_used_up(user, kind) : quota_.is_used_up(user, kind))) return ok();
  return fail(Code::not_ready, "user {} has too many files open, or this one too often; close some",
              user);
}

Opening& OpenFiles::add(OpeningId id, std::shared_ptr<Volume> volume,
                        std::unique_ptr<Handle> handle, Marks marks) {
  const FileId file_id = handle->id();
  OpenFile& file = files_.try_emplace(file_id, host_, file_id, quota_).first->second;
  file.locks->watch([this, file_id] { keep_locks(file_id); });
  Opening& opening =
      file.openings.emplace_back(id, file, std::move(volume), std::move(handle), marks, file.queue);
  ATSFS_ASSERT(openings_.emplace(id.value, &opening).second);
  if (connection_of(id.value) != the_mount) opening.pin = host_.mount_pins().take();
  file.charges.add(marks.user, UserQuota::Kind::opening);
  opening.handle->keep_token([this, &opening](const Token&) { keep(opening); });
  opening.disk.keep_failures(marks.failed_requests, [this, &opening](auto failed) {
    opening.marks.failed_requests = failed;
    keep(opening);
  });
  return opening;
}

Opening* OpenFiles::find_latest(Process process, FileId file, const Opening* except) {
  const auto found = files_.find(file);
  if (found == files_.end()) return nullptr;
  for (Opening& opening : found->second.openings | std::views::reverse) {
    if (&opening == except || opening.closing) continue;
    if (opening.handle->token().process == process) return &opening;
  }
  return nullptr;
}

Status OpenFiles::assign(Opening& opening, Process process, Program program, uint32_t user,
                         bool is_guest) {
  Handle& handle = *opening.handle;
  handle.set_program(program);
  if (handle.token().process != process && guest_files_.has(process, handle.id())) {
    const Opening* earlier = find_latest(process, handle.id(), &opening);
    if (!earlier) return fail(Code::io, "process {} cannot open it: {}", process.id, lost_disk);
    if (const Status reopened = handle.reopen(*earlier->handle); !reopened) {
      return fail(Code::io, "process {} cannot open it: {}", process.id, reopened.error().message);
    }
  }
  handle.set_process(process);
  if (is_guest) TRY(guest_files_.add(process, handle.id(), user, opening.id()));
  if (is_guests(opening)) handle.give_to_a_guest();
  return ok();
}

Task<Status> OpenFiles::note_backing_files(const Opening& opened, bool is_for_writing) {
  const Process guest = opened.handle->token().process;
  std::set<FileId> only_read = guest_files_.files_of(guest);
  const size_t written = std::erase_if(only_read, [&](FileId file) {
    const Opening* latest = find_latest(guest, file, nullptr);
    return latest == &opened ? is_for_writing
                             : latest && latest->handle->token().is_open_for_writing;
  });
  if (written == 0 || only_read.empty() || opened.program() == Program::qemu_img) co_return ok();
  for (FileId file : only_read) {
    const Opening* latest = find_latest(guest, file, nullptr);
    if (!latest || latest->handle->is_suspended()) continue;
    const std::shared_ptr<Volume> volume = latest->volume;  // it may be closed meanwhile
    const Status noted = co_await latest->handle->open_as_backing_file();
    if (!noted) co_return noted;
  }
  co_return ok();
}

void OpenFiles::keep(Opening& opening) {
  if (opening.closing) return;
  kept_.put(Shelf::openings, opening.id().value,
            SavedOpening{save(opening.handle->token()), opening.marks});
  update_shared(opening, opening.shared);
}

void OpenFiles::note_seek(Opening& opening, uint64_t end) {
  if (opening.access() != Access::none && !opening.is_locked_for_its_guest())
    return forget_seek(opening);
  if (std::exchange(opening.marks.sought_end, end) != end) keep(opening);
}

void OpenFiles::forget_seek(Opening& opening) {
  if (std::exchange(opening.marks.sought_end, std::nullopt)) keep(opening);
}

void OpenFiles::share(Opening& opening, SharedBounds bounds) {
  update_shared(opening, {.bounds = std::move(bounds)});
}

void OpenFiles::update_shared(Opening& opening, SharedOpening shared) {
  ATSFS_ASSERT(!opening.closing);
  shared.is_guests_disk = opening.access() == Access::exclusive;
  const bool is_for_the_core =
      opening.marks.loads_bitmaps_until != Instant{} || opening.may_be_an_unlocked_base();
  shared.disk = is_for_the_core ? nullptr : &opening.disk;
  shared.changes = &opening.changes;
  shared.is_qemus = is_qemus(opening);
  shared.is_a_tpms = opening.program() == Program::tpm;
  shared.has_safe_sectors = opening.has_safe_sectors();
  shared.pages = opening.file.pages.get();
  if (shared != opening.shared) shared_.put(opening.id(), opening.shared = std::move(shared));
}

void OpenFiles::keep_locks(FileId file) {
  // First, so that no later daemon takes a lock that a fence has ended for one that was given up.
  for (Opening& opening : files_.at(file).openings) {
    if (!opening.closing && opening.volume->is_fenced()) opening.handle->note_fence();
  }
  std::vector<ByteLock> ours;  // exports share the table, and look after their own
  std::ranges::copy_if(files_.at(file).locks->all(), std::back_inserter(ours),
                       [&](const ByteLock& lock) { return find_opening(lock.opening); });
  kept_.put_all<ByteLock>(Shelf::locks, file.inode_number(), ours);
}

Task<Status> OpenFiles::close(Opening& opening) {
  Handle& handle = *opening.handle;
  const Process process = handle.token().process;
  const bool is_stopped =
      (handle.is_suspended() && !handle.user().has_lost_its_file) || handle.user().is_superseded();
  if (is_guests(opening) && !is_stopped && !find_latest(process, handle.id(), &opening)) {
    guest_files_.remove(process, handle.id());
  }
  return drop(opening);
}

Task<Status> OpenFiles::drop(Opening& opening) {
  ATSFS_ASSERT(!opening.closing);
  OpenFile& file = opening.file;
  FileId id = opening.handle->id();
  opening.closing = true;
  opening.closes_a_lease = opening.access() != Access::none;
  openings_.erase(opening.id().value);
  shared_.erase(opening.id());
  kept_.erase(Shelf::openings, opening.id().value);
  auto is_in_the_record = [&](const ByteLock& lock) {
    return lock.opening == opening.id() && lock.life;
  };
  const bool has_locked =
      opening.handle->takes_turns() || std::ranges::any_of(file.locks->all(), is_in_the_record);
  if (file.locks->drop_opening(opening.id())) file.charges.recount(*file.locks);
  file.changed.notify_all();
  {
    // A change of locks through another opening may be using this one's handle.
    auto permit = co_await file.lock_changes.acquire();
  }
  if (has_locked) {
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    (void)co_await locks->settle();  // it is tried again, and nobody is left to tell
  }
  if (!opening.handle->user().is_stranded) co_await lock_after_a_commit(opening);
  co_await host_.link_watch().remove(*opening.handle);
  Status status = co_await opening.handle->close();

  file.charges.remove(opening.marks.user, UserQuota::Kind::opening);
  file.openings.remove_if([&](const Opening& other) { return &other == &opening; });
  file.changed.notify_all();
  if (file.openings.empty()) {
    ATSFS_ASSERT(file.growths.empty() && file.resizes == 0 && file.awaited_notices == 0);
    files_.erase(id);
  }
  co_return status;
}

Task<> OpenFiles::close_all() {
  constexpr size_t parallel_closes = 32;
  std::vector<Opening*> openings;
  for (auto& [id, file] : files_) {
    for (Opening& opening : file.openings) {
      if (is_guests(opening)) opening.handle->strand();
      openings.push_back(&opening);
    }
  }
  TaskGroup closes(host_.loop());
  for (Opening* opening : openings) {
    co_await closes.wait_until_fewer_than(parallel_closes);
    closes.spawn(drop(*opening));
  }
  (void)co_await closes.join();  // nobody is left to tell, and the unmount reports what matters
  ATSFS_ASSERT(files_.empty() && openings_.empty());
}

std::vector<FileId> OpenFiles::ids() const {
  std::vector<FileId> ids;
  for (const auto& [id, file] : files_) ids.push_back(id);
  return ids;
}

const OpenFile* OpenFiles::find(FileId id) const {
  auto found = files_.find(id);
  return found == files_.end() ? nullptr : &found->second;
}

Opening* OpenFiles::find_opening(OpeningId id) {
  auto found = openings_.find(id.value);
  return found == openings_.end() ? nullptr : found->second;
}

Opening& OpenFiles::at(OpeningId id) {
  Opening* opening = find_opening(id);
  ATSFS_ASSERT(opening);
  return *opening;
}

Opening* OpenFiles::find_unnamed(FileId id) {
  auto found = files_.find(id);
  if (found == files_.end()) return nullptr;
  for (Opening& opening : found->second.openings) {
    if (opening.marks.unnamed && !opening.closing) return &opening;
  }
  return nullptr;
}

LocalWriters OpenFiles::writers_of(FileId id) const {
  using enum LocalWriters;
  if (host_.awaits_its_writer(id)) return guest;
  LocalWriters found = host_.has_writer_on_a_socket(id) ? program : nobody;
  const OpenFile* file = find(id);
  if (!file) return found;
  for (const Opening& opening : file->openings) {
    if (found == nobody && opening.handle->image().is_writer()) found = newcomers;
    if (opening.closing || !opening.handle->token().is_open_for_writing) continue;
    if (opening.handle->user().is_superseded()) continue;
    if (is_guests(opening)) return guest;
    found = program;
  }
  return found;
}

std::vector<Opening*> OpenFiles::openings_on(uint64_t node, FileId file) {
  const auto found = files_.find(file);
  if (found == files_.end()) return {};
  std::vector<Opening*> openings;
  for (Opening& opening : found->second.openings) {
    if (opening.node() == node && !opening.closing) openings.push_back(&opening);
  }
  return openings;
}

void OpenFiles::give_up_on(Opening& opening) {
  opening.marks.is_given_up = true;
  keep(opening);
  opening.file.changed.notify_all();
}

void OpenFiles::note_fence() {
  for (auto& [id, file] : files_) {
    for (Opening& opening : file.openings) {
      if (!opening.closing) opening.handle->note_fence();
    }
  }
}

// Also if another process has locked through it since, and so counts as having it.
bool OpenFiles::shares_a_live_opening(Process guest, FileId file) {
  const Opening* opening = find_opening(guest_files_.opening_of(guest, file).value_or(OpeningId{}));
  return opening && !opening->handle->is_suspended() && !opening->handle->user().is_superseded();
}

bool OpenFiles::has_lost(Process guest, FileId file) {
  return guest_files_.has(guest, file) && !shares_a_live_opening(guest, file) &&
         !find_latest(guest, file);
}

void OpenFiles::list_stopped_disks(std::vector<StoppedDisk>& disks,
                                   std::function<Task<>(uint64_t)> settle) {
  for (auto& [id, file] : files_) {
    for (Opening& opening : file.openings) {
      if (opening.closing || !opening.handle->is_suspended()) continue;
      auto attach = [&opening, former = opening.volume](std::shared_ptr<Volume> volume) {
        opening.volume = std::move(volume);
        return opening.handle.get();
      };
      auto conclude = [this, number = opening.id()](const std::optional<Refusal>& refusal) {
        Opening* const resumed = find_opening(number);
        if (resumed && refusal && refusal->is_final()) give_up_on(*resumed);
        if (resumed) resumed->file.changed.notify_all();
      };
      const Token& token = opening.handle->token();
      auto check_kept = [this, guest = token.process, disk = id]() -> Status {
        if (!has_lost(guest, disk)) return ok();
        return fail(Code::superseded, "{}", lost_disk);
      };
      disks.push_back({.process = token.process,
                       .file = id,
                       .is_guests = is_guests(opening),
                       .attach = attach,
                       .lock_again = [&opening] { return lock_again(opening); },
                       .check_kept = check_kept,
                       .settle = std::bind_front(settle, opening.node()),
                       .conclude = conclude});
    }
  }
  auto refuse = [](const std::shared_ptr<Volume>&) -> Result<Handle*> {
    return fail(Code::superseded, "{}", lost_disk);
  };
  for (const auto& [guest, files] : guest_files_.of_living_guests()) {
    for (FileId file : files) {
      if (!has_lost(guest, file)) continue;
      disks.push_back({.process = guest, .file = file, .is_suspended = false, .attach = refuse});
    }
  }
}

void OpenFiles::list_guests_handles(FileId file, std::vector<Handle*>& handles) {
  const auto found = files_.find(file);
  if (found == files_.end()) return;
  for (Opening& opening : found->second.openings) {
    if (!opening.closing && opening.handle->token().guest.credential.is_a_guests())
      handles.push_back(opening.handle.get());
  }
}

void OpenFiles::wake_waiters() {
  for (auto& [id, file] : files_) file.changed.notify_all();
}

}  // namespace atsfs::fuse
