// All that a daemon leaves for the next. A front end saves and restores through this, and has no
// store of its own. There are two, because there are two lifetimes:
//
//   The keeper, for as long as the mount lasts. What is worth nothing once a descriptor is closed.
//   - descriptors(): sockets, eventfds, and a MemoryFile for whatever changes with each request.
//   - The mount's own /dev/fuse and MemoryFile. They come ahead of the rest, as a daemon needs them
//     before it knows its run directory.
//
//   The run directory, until a reboot. What must still be known after an unmount or a dead keeper.
//   - records(): what was exported, and what each guest has seen.
//   - restart_record(): who the last daemon was. See cluster/succession.h.
//   An older copy of the directory counts as one that has lost the latter: see mapped_memory.h.
//
// All of it has one version, and so have QEMU's inflight areas. A daemon reads the state of earlier
// versions, because a field that has been released keeps its place and its meaning. A new one goes:
// - at the end of a record on a shelf (kept_records.h), where its absence reads as its default;
// - at the end of a Token's encoding, or into a record's Spare, where its absence reads as zeros;
// - under a new key of JSON, which must be optional.
// A daemon reads no state of a later version. While a keeper holds such state, that keeper's own
// program serves. Without a keeper the state is dropped, as by a reboot. See
// journal/saved-state.md.
//
// What never changes:
// - A keeper's greeting: one byte, with /dev/fuse, the table and its listener.
// - The table's first word is the version, and so is the second word of the run directory's lock.
// - The records of guests' files, which are never dropped: such a guest must stay refused.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "machine/host_lock.h"
#include "machine/process.h"
#include "restart/fd_store.h"
#include "restart/mapped_memory.h"
#include "restart/record_files.h"

namespace atsfs {

extern const uint32_t saved_state_version;
extern const uint32_t oldest_readable_version;

inline bool can_read_saved_state(uint64_t version) {
  return version >= oldest_readable_version && version <= saved_state_version;
}

// Unless this program can take over from one that has saved its state in `version`.
Status check_saved_state_version(uint64_t version, const std::filesystem::path& mountpoint);

enum class RecordKind {
  exports,
  guest_files,
  unexported_guests,
  forced_off_guests,
  vouchers,
  links
};

class SavedState {
 public:
  // `lock` is that of the run directory, and outlives it. `inherited` is what the keeper had.
  static Result<std::unique_ptr<SavedState>> open(EventLoop& loop,
                                                  const std::filesystem::path& run_directory,
                                                  HostLock& lock, StoredFds inherited);

  FdStore& descriptors() { return descriptors_; }
  RecordFiles records(RecordKind kind) const;
  LastingMemory& restart_record() { return *restart_record_; }

  // Every front end has started, so a descriptor that none has claimed is let go. Until then the
  // last version can still come back.
  void end_restoring();

 private:
  SavedState(EventLoop& loop, std::filesystem::path run_directory, StoredFds inherited)
      : run_directory_(std::move(run_directory)), descriptors_(loop, std::move(inherited)) {}
  Status drop_files_of_another_version(HostLock& lock) const;

  const std::filesystem::path run_directory_;
  HostLock* lock_ = nullptr;
  FdStore descriptors_;
  std::shared_ptr<MappedMemory> restart_record_;
};

}  // namespace atsfs
