// The local proof that this host's previous daemon is dead, which lets a restart skip the grace.
//
// The id that a daemon writes into its slot is made from a random token inside a file that it keeps
// locked. Whoever comes up with the same id holds the same lock, so the last holder has gone. A
// cloned machine, a container or a reboot gives another id, and so waits like any other host.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace atsfs {

class HostLock {
 public:
  // Blocks for a moment if the lock is held, since its holder may be exiting.
  static Result<std::unique_ptr<HostLock>> acquire(const std::filesystem::path& run_directory);
  HostLock(const HostLock&) = delete;
  ~HostLock();

  uint64_t machine_id() const { return machine_id_; }
  // No other lock of this machine has it at the same time.
  const std::string& name() const { return name_; }
  // Of the other files in its directory, or 0. See saved_state.h.
  uint64_t saved_version() const;
  Status set_saved_version(uint64_t version);
  // The latest mount that a holder of this lock has made, if that could be noted.
  struct Mount {
    std::string source, mountpoint;
  };
  Mount last_mount() const;
  void note_mount(const Mount& mount);

 private:
  explicit HostLock(int descriptor) : descriptor_(descriptor) {}

  int descriptor_;
  uint64_t machine_id_ = 0;
  std::string name_;
};

}  // namespace atsfs
