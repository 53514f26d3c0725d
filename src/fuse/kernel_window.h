// How many asynchronous requests the kernel lets a mount have: its max_background. Beyond that,
// every caller on the mount sleeps in io_submit.
//
// A fixed number is wrong either way. Those that wait in the daemon must not use it up (P9), and
// those that the daemon has yet to read stand before every newcomer (P12). So it follows the first
// kind, with a constant window for the second.
#pragma once

#include <atomic>
#include <mutex>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace atsfs::fuse {

class KernelWindow {
 public:
  // What the kernel is told at first. It stays if the mount cannot be controlled.
  static constexpr uint64_t widest = 65535;

  // It takes root. `device_number` is the mount's, like 0:53.
  Status take_control(const std::string& device_number);
  // After requests have been read, from any thread.
  void follow(uint64_t held_requests);

 private:
  FileDescriptor setting_;
  std::mutex telling_;
  std::atomic<uint64_t> told_ = widest;
};

}  // namespace atsfs::fuse
