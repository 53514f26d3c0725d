// Makes umount fail as busy while something that the kernel cannot see depends on the daemon.
//
// It holds the mount by O_PATH, whose opening and closing ask the daemon nothing.
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"

namespace atsfs {

class MountPins {
 public:
  using Pin = std::shared_ptr<FileDescriptor>;

  // Pins that were taken earlier hold from here on.
  void note_mounted(std::filesystem::path mountpoint) {
    mountpoint_ = std::move(mountpoint);
    if (const Pin held = held_.lock()) *held = open_mountpoint();
  }

  Pin take() {
    Pin pin = held_.lock();
    if (!pin) held_ = pin = std::make_shared<FileDescriptor>(open_mountpoint());
    return pin;
  }

 private:
  FileDescriptor open_mountpoint() const {
    return FileDescriptor(mountpoint_.empty() ? -1 : open(mountpoint_.c_str(), O_PATH | O_CLOEXEC));
  }

  std::filesystem::path mountpoint_;
  std::weak_ptr<FileDescriptor> held_;
};

}  // namespace atsfs
