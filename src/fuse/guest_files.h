// Which files each guest has opened through the mount, and has not closed in good order. A guest
// that is listed with a file and has no descriptor for it may remember a disk that has changed
// since.
//
// Each entry is the name of a saved record, so it outlasts the daemon, the keeper and the mount. It
// ends with its process.
#pragma once

#include <map>
#include <set>

#include "lease/token.h"
#include "locks/byte_locks.h"
#include "restart/record_files.h"

namespace atsfs::fuse {

class GuestFiles {
 public:
  static constexpr size_t max_files_of_a_guest = 4096;
  // For a user other than root. An entry can outlast its opening, so those do not bound them.
  static constexpr size_t max_entries_of_a_user = 16384;

  explicit GuestFiles(RecordFiles records);

  bool has(Process guest, FileId file) const;
  std::set<FileId> files_of(Process guest) const;
  // Code::no_space if the guest or the user has too many.
  Status add(Process guest, FileId file, uint32_t user, OpeningId opening);
  // The latest that add() was given, which may have passed to another process or been closed.
  std::optional<OpeningId> opening_of(Process guest, FileId file) const;
  void remove(Process guest, FileId file);
  const std::map<Process, std::set<FileId>>& of_living_guests();
  // Looks at the next few in turn. Call it often: see is_alive().
  void forget_ended_guests(size_t looks = 8);

 private:
  struct Origin {
    uint32_t user;
    OpeningId opening;
  };

  void erase(Process guest, FileId file);

  const RecordFiles records_;
  std::map<Process, std::set<FileId>> files_;
  std::map<std::pair<Process, FileId>, Origin> origins_;  // of the entries that this daemon made
  std::map<uint32_t, size_t> entries_by_user_;
  Process last_looked_at_;
};

}  // namespace atsfs::fuse
