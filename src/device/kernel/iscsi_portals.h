// The portals behind a kernel device whose paths are open-iscsi's. We log in to those ourselves and
// send nothing through the device, since the kernel chooses its own ISIDs, sends commands again
// unasked, and trusts ABORT TASK. See journal/own-logins-for-maps.md.
#pragma once

#include "device/iscsi/address.h"
#include "device/kernel/blocking_calls.h"
#include "device/kernel/kernel_disk.h"
#include "device/open_paths.h"

namespace atsfs {

// With the names and secrets of the kernel's sessions, in a stable order. None if the disks are to
// be used as they are, as on Fibre Channel and SAS. `root` is "/", except in tests.
Result<std::vector<IscsiLogin>> portals_of(const std::vector<KernelDisk>& disks,
                                           const std::filesystem::path& root = "/");
Result<std::vector<IscsiLogin>> portals_behind(const std::string& device_file);

// A path for each portal that the device gains.
class NewPortals final : public PathSource {
 public:
  using MakePath = std::function<Result<std::unique_ptr<Path>>(const IscsiLogin&)>;

  NewPortals(EventLoop& loop, std::string device_file, std::vector<IscsiLogin> known,
             MakePath make_path)
      : device_file_(std::move(device_file)),
        known_(std::move(known)),
        make_path_(std::move(make_path)),
        calls_(loop) {}

  Task<std::unique_ptr<Path>> find_new() override;
  void stop() override { calls_.abandon(); }

 private:
  Result<std::unique_ptr<Path>> first_new(const std::vector<IscsiLogin>& portals);

  const std::string device_file_;
  std::vector<IscsiLogin> known_;
  const MakePath make_path_;
  BlockingCalls calls_;
  std::string last_complaint_;
};

}  // namespace atsfs
