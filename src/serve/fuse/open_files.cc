#include "serve/fuse/open_files.h"

#include <vector>

namespace atsfs::fuse {

std::shared_ptr<FileLocks> Opening::cluster_locks() const {
  return volume->locks(*handle, file.locks);
}

Opening& OpenFiles::add(std::shared_ptr<Volume> volume, std::unique_ptr<Handle> handle) {
  OpenFile& file = files_.try_emplace(handle->id(), host_, handle->id(), lock_quota_).first->second;
  file.openings.push_back({file, std::move(volume), std::move(handle)});
  return file.openings.back();
}

Task<Status> OpenFiles::close(Opening& opening) {
  OpenFile& file = opening.file;
  FileId id = opening.handle->id();
  opening.closing = true;
  opening.closes_a_lease = opening.access() != Access::none;
  const bool has_locked = opening.handle->takes_turns();
  file.locks->drop_opening(opening.id());
  file.charges.recount(*file.locks);
  file.changed.notify_all();
  {
    // A change of locks through another opening may be using this one's handle.
    auto permit = co_await file.lock_changes.acquire();
  }
  if (has_locked) {
    const std::shared_ptr<FileLocks> locks = opening.cluster_locks();
    (void)co_await locks->settle();  // it is tried again, and nobody is left to tell
  }
  Status status = co_await opening.handle->close();

  file.openings.remove_if([&](const Opening& other) { return &other == &opening; });
  file.changed.notify_all();
  if (file.openings.empty()) files_.erase(id);
  co_return status;
}

Task<> OpenFiles::close_all() {
  constexpr size_t parallel_closes = 32;
  std::vector<Opening*> openings;
  for (auto& [id, file] : files_) {
    for (Opening& opening : file.openings) openings.push_back(&opening);
  }
  TaskGroup closes(host_.loop());
  for (Opening* opening : openings) {
    co_await closes.wait_until_fewer_than(parallel_closes);
    closes.spawn(close(*opening));
  }
  (void)co_await closes.join();  // nobody is left to tell, and the unmount reports what matters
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

Opening* OpenFiles::find_unnamed(FileId id) {
  auto found = files_.find(id);
  if (found == files_.end()) return nullptr;
  for (Opening& opening : found->second.openings) {
    if (opening.unnamed && !opening.closing) return &opening;
  }
  return nullptr;
}

void OpenFiles::wake_lock_waiters() {
  for (auto& [id, file] : files_) file.changed.notify_all();
}

}  // namespace atsfs::fuse
