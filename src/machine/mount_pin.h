// Makes umount fail as busy while something that the kernel cannot see depends on the daemon.
//
// It holds the mount by O_PATH, whose opening and closing ask the daemon nothing. The keeper
// has a copy, so that the mount is busy between two daemons too.
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "base/file_descriptor.h"

namespace atsfs {

class MountPins {
 public:
  using Pin = std::shared_ptr<void>;

  // It is given a descriptor that is to outlive the daemon, or an empty one to withdraw that.
  using Keep = std::function<void(FileDescriptor)>;

  explicit MountPins(Keep keep) : keep_(std::move(keep)) {}

  // Pins that were taken earlier hold from here on, in place of the last daemon's.
  void note_mounted(std::filesystem::path mountpoint) {
    mountpoint_ = std::move(mountpoint);
    keep_(held_.expired() ? FileDescriptor() : open_mountpoint());
  }

  Pin take() {
    Pin pin = held_.lock();
    if (pin) return pin;
    held_ = pin = Pin(this, [](MountPins* pins) { pins->keep(FileDescriptor()); });
    keep(open_mountpoint());
    return pin;
  }

 private:
  void keep(FileDescriptor descriptor) {
    if (!mountpoint_.empty()) keep_(std::move(descriptor));
  }
  FileDescriptor open_mountpoint() const {
    return FileDescriptor(mountpoint_.empty() ? -1 : open(mountpoint_.c_str(), O_PATH | O_CLOEXEC));
  }

  Keep keep_;
  std::filesystem::path mountpoint_;
  std::weak_ptr<void> held_;
};

}  // namespace atsfs
