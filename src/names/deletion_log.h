// Tells the daemon's log who has deleted or replaced an image.
#pragma once

#include "base/caller.h"
#include "lease/context.h"

namespace atsfs {

struct Deletion {
  FileId file, directory;
  std::string name;
  uint64_t bytes = 0;
  Caller caller;
  bool is_replaced = false;  // by a rename
};

// After the commit. A file of less than a MiB is no image, and is left out.
Task<> log_deletion(LeaseContext& context, Deletion deletion);

// For messages: it may be cut short, and no lock keeps it true. Empty for the root.
Task<Result<std::string>> read_path(HostSession& session, FileId file);

}  // namespace atsfs
