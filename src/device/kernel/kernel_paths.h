// The paths of a multipath map or a SCSI disk, as they come and go.
//
// Invariant: a disk becomes a new Path only once the last Path through it has been retired, and the
// kernel has given back all of that one's commands.
#pragma once

#include <list>

#include "device/kernel/kernel_path.h"
#include "device/open_paths.h"

namespace atsfs {

class KernelPaths final : public PathSource {
 public:
  // `disks` are behind `device_file` now. Any that turn up later must lead to the same LUN.
  KernelPaths(EventLoop& loop, std::string device_file, const std::vector<KernelDisk>& disks)
      : loop_(loop), device_file_(std::move(device_file)), wwid_(disks.at(0).wwid), calls_(loop) {}

  // Takes its lock if that is free. Otherwise connect() waits for it.
  Result<std::unique_ptr<Path>> make_path(const KernelDisk& disk);

  Task<std::unique_ptr<Path>> find_new() override;
  void stop() override { calls_.abandon(); }

 private:
  // It lives as long as its Path, or any command of that, keeps the lock.
  struct Member {
    KernelDisk disk;
    std::shared_ptr<PathLock> lock;  // shared with any later session at the same address
  };

  std::vector<std::shared_ptr<Member>> members();
  Result<std::unique_ptr<Path>> first_new(const std::vector<KernelDisk>& disks);

  EventLoop& loop_;
  const std::string device_file_, wwid_;
  BlockingCalls calls_;
  std::list<std::weak_ptr<Member>> members_;
  std::string last_complaint_;
};

// With `may_borrow`, where another program on this machine holds any of the paths, these are the
// ones that it holds, and `options` is set to borrow its key.
Result<Sessions> kernel_sessions(EventLoop& loop, const std::string& device_file, bool may_borrow,
                                 DeviceOptions& options);

}  // namespace atsfs
