// The files that a command for snapshots is about.
#pragma once

#include "names/directories.h"

namespace atsfs {

inline constexpr size_t members_at_once = 32;

struct Member {
  FileId file;
  std::string name;                // for people
  LeaseRecord lease;               // as it was a moment ago
  bool has_lost_its_name = false;  // and is still open on this host
};

// Each file that is among `targets` or below one of them, once, in the order of their ids.
Task<Result<std::vector<Member>>> find_members(HostSession& session, Directories& directories,
                                               std::vector<FileId> targets);

}  // namespace atsfs
