// Puts a new file in the place of one that is held by hold_for_replacement().
#pragma once

#include "cli/staged_file.h"

namespace atsfs::cli {

// An image that is restored from a backup is still the same guest's disk, and no other's to read.
Status inherit_ownership(int replaced, int copy, const std::filesystem::path& path);
Status replace(
    const FileDescriptor& held, StagedFile& copy, const std::filesystem::path& path,
    const std::function<Status()>& last_look = [] { return ok(); });

}  // namespace atsfs::cli
