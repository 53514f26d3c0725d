// How many asynchronous requests the kernel lets a mount have: its max_background. Beyond that,
// every caller on the mount sleeps in io_submit.
//
// A fixed number is wrong either way. Those that wait in the daemon must not use it up (P9), and
// those that the daemon has yet to read stand before every newcomer (P12). So it follows the first
// kind, with a constant window for the second.
//
// A full window also makes the kernel hold back requests that it has accepted, and synchronous ones
// then overtake them. That takes a crowd. What was out when a request was queued is at most what we
// held when the queue was last empty, and what we have read since.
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

  // From any thread: begin_read() before each read, and then one of the next two if it applies.
  struct Look {
    int64_t settled_before, settled_if_empty;
  };
  Look begin_read(const auto& count_held_requests) const {
    const int64_t read = read_;  // first, so that no request is missed
    return {settled_, read - int64_t(count_held_requests())};
  }
  void note_empty(Look look) { settled_ = look.settled_if_empty; }
  void note_request(Look look, uint64_t request);
  // If so, it has overtaken none that the kernel held back.
  bool came_in_turn(uint64_t request) const;

 private:
  // A crowd is the difference of these. Nothing is known until the queue has been empty.
  std::atomic<int64_t> read_ = widest, settled_ = 0;
  std::atomic<uint64_t> last_in_a_crowd_ = 0;  // 0 until one has been read
  FileDescriptor setting_;
  std::mutex telling_;
  std::atomic<uint64_t> told_ = widest;
};

}  // namespace atsfs::fuse
