// Which files each guest has opened through the mount, and has not closed in good order. A guest
// that is listed with a file and has no descriptor for it may remember a disk that has changed
// since.
//
// Each entry is the name of an empty saved record, so it outlasts the daemon, the keeper and the
// mount. It ends with its process.
#pragma once

#include <map>
#include <set>

#include "lease/token.h"
#include "restart/record_files.h"

namespace atsfs::fuse {

class GuestFiles {
 public:
  static constexpr size_t max_files_of_a_guest = 4096;

  explicit GuestFiles(RecordFiles records);

  bool has(Process guest, FileId file) const;
  std::set<FileId> files_of(Process guest) const;
  // Code::no_space if the guest has too many.
  Status add(Process guest, FileId file);
  void remove(Process guest, FileId file);
  const std::map<Process, std::set<FileId>>& of_living_guests();
  // Looks at the next few in turn. Call it often: see is_alive().
  void forget_ended_guests(size_t looks = 8);

 private:
  const RecordFiles records_;
  std::map<Process, std::set<FileId>> files_;
  Process last_looked_at_;
};

}  // namespace atsfs::fuse
