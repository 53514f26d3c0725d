// How `atsfs resume` learns that a guest also has a stopped disk on another volume of this machine,
// without asking every daemon: each that has stopped guests lists them beside its control socket.
//
// A list only says whom to ask, so one that is out of date does no harm.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "lease/token.h"
#include "machine/mount_table.h"

namespace atsfs {

void list_stopped_guests(const MountEntry& mount, const std::set<Process>& guests);
// The mountpoints, other than `mount`, that list it.
std::vector<std::filesystem::path> other_volumes_of(Process guest, const MountEntry& mount);

}  // namespace atsfs
