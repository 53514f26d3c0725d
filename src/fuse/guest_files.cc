#include "fuse/guest_files.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "machine/process.h"

namespace atsfs::fuse {

namespace fs = std::filesystem;

GuestFiles::GuestFiles(fs::path directory) : directory_(std::move(directory)) {
  std::error_code ignored;
  fs::create_directory(directory_, ignored);
  for (const fs::path& path : fs::directory_iterator(directory_, ignored)) {
    std::istringstream name(path.filename());
    Process guest;
    uint64_t inode = 0;
    char dash = 0;
    if (name >> guest.id >> dash >> guest.birth >> dash >> inode) {
      files_[guest].insert(FileId::from_inode_number(inode));
    }
  }
  forget_ended_guests(files_.size());
}

fs::path GuestFiles::path_of(Process guest, FileId file) const {
  return directory_ / fmt::format("{}-{}-{}", guest.id, guest.birth, file.inode_number());
}

bool GuestFiles::has(Process guest, FileId file) const {
  const auto found = files_.find(guest);
  return found != files_.end() && found->second.contains(file);
}

Status GuestFiles::add(Process guest, FileId file) {
  if (guest.id == 0 || has(guest, file)) return ok();
  forget_ended_guests();
  std::set<FileId>& files = files_[guest];
  if (files.size() >= max_files_of_a_guest) {
    return fail(Code::no_space, "a guest can have {} disks, and process {} has them; end it",
                max_files_of_a_guest, guest.id);
  }
  files.insert(file);
  if (!std::ofstream(path_of(guest, file))) {
    spdlog::error("cannot write to {}, so the next daemon will not know process {} for a guest",
                  directory_.string(), guest.id);
  }
  return ok();
}

void GuestFiles::remove(Process guest, FileId file) {
  if (!has(guest, file)) return;
  unlink(path_of(guest, file).c_str());
  files_.at(guest).erase(file);
  if (files_.at(guest).empty()) files_.erase(guest);
}

const std::map<Process, std::set<FileId>>& GuestFiles::of_living_guests() {
  forget_ended_guests(files_.size());
  return files_;
}

void GuestFiles::forget_ended_guests(size_t looks) {
  for (looks = std::min(looks, files_.size()); looks > 0; --looks) {
    auto next = files_.upper_bound(last_looked_at_);
    if (next == files_.end()) next = files_.begin();
    last_looked_at_ = next->first;
    if (is_alive(next->first)) continue;
    for (FileId file : next->second) unlink(path_of(next->first, file).c_str());
    files_.erase(next);
  }
}

}  // namespace atsfs::fuse
