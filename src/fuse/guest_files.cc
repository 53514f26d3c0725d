#include "fuse/guest_files.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "guest/guest_notes.h"
#include "machine/process.h"

namespace atsfs::fuse {

GuestFiles::GuestFiles(RecordFiles records) : records_(std::move(records)) {
  for (const std::string& record : records_.names()) {
    std::istringstream name(record);
    Process guest;
    uint64_t inode = 0;
    char dash = 0;
    if (name >> guest.id >> dash >> guest.birth >> dash >> inode) {
      files_[guest].insert(FileId::from_inode_number(inode));
    }
  }
  forget_ended_guests(files_.size());
}

bool GuestFiles::has(Process guest, FileId file) const {
  const auto found = files_.find(guest);
  return found != files_.end() && found->second.contains(file);
}

std::set<FileId> GuestFiles::files_of(Process guest) const {
  const auto found = files_.find(guest);
  return found == files_.end() ? std::set<FileId>{} : found->second;
}

Status GuestFiles::add(Process guest, FileId file, uint32_t user, OpeningId opening) {
  if (const auto known = origins_.find({guest, file}); known != origins_.end())
    known->second.opening = opening;
  if (guest.id == 0 || has(guest, file)) return ok();
  forget_ended_guests();
  if (user != 0 && entries_by_user_[user] >= max_entries_of_a_user) {
    return fail(Code::no_space, "the guests of user {} have {} disks in all; end some", user,
                max_entries_of_a_user);
  }
  std::set<FileId>& files = files_[guest];
  if (files.size() >= max_files_of_a_guest) {
    return fail(Code::no_space, "a guest can have {} disks, and process {} has them; end it",
                max_files_of_a_guest, guest.id);
  }
  files.insert(file);
  origins_[{guest, file}] = {user, opening};
  ++entries_by_user_[user];
  if (const Status saved = records_.save(name_of_entry(guest, file), ""); !saved) {
    spdlog::error("the next daemon will not know process {} for a guest: {}", guest.id,
                  saved.error().message);
  }
  return ok();
}

std::optional<OpeningId> GuestFiles::opening_of(Process guest, FileId file) const {
  const auto found = origins_.find({guest, file});
  return found == origins_.end() ? std::nullopt : std::optional(found->second.opening);
}

void GuestFiles::erase(Process guest, FileId file) {
  records_.erase(name_of_entry(guest, file));
  const auto origin = origins_.extract({guest, file});
  if (origin && --entries_by_user_.at(origin.mapped().user) == 0)
    entries_by_user_.erase(origin.mapped().user);
}

void GuestFiles::remove(Process guest, FileId file) {
  if (!has(guest, file)) return;
  erase(guest, file);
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
    for (FileId file : next->second) erase(next->first, file);
    files_.erase(next);
  }
}

}  // namespace atsfs::fuse
