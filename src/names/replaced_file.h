// A rename onto a file's name commits before that file's inode says that it has none. Only the
// renamer's lease keeps writers out meanwhile, so whoever follows a renamer that died looks first.
#pragma once

#include "names/directories.h"

namespace atsfs {

// Code::stale if another file has its name. It writes nothing.
Task<Status> check_keeps_its_name(HostSession& session, Directories& directories, FileId file);

}  // namespace atsfs
