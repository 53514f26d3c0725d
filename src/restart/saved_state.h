// All that a daemon leaves for the next has one version: the mount's table, the keeper's stored
// descriptors, the exports' records and sessions, QEMU's inflight areas, and the unflushed writes.
//
// A daemon reads no state of another version. While a keeper holds such state, that keeper's own
// program serves. Without a keeper the state is dropped, as by a reboot. See
// journal/saved-state.md.
//
// What never changes, since the version is found through it:
// - A keeper's greeting: one byte, with /dev/fuse, the table and its listener.
// - The table's first word is the version, and so is the second word of the run directory's lock.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "machine/host_lock.h"

namespace atsfs {

extern const uint32_t saved_state_version;

// Unless this program can take over from one that has saved its state in `version`.
Status check_saved_state_version(uint64_t version, const std::filesystem::path& mountpoint);

// Where a daemon's state is in its run directory.
struct SavedFiles {
  explicit SavedFiles(const std::filesystem::path& run_directory)
      : unflushed(run_directory / "unflushed"), exports(run_directory / "exports") {}

  Status drop_if_of_another_version(HostLock& lock) const;

  const std::filesystem::path unflushed, exports;
};

}  // namespace atsfs
