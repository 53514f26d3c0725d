// Starts, kills and reaps the process of one ring proxy.
//
// A thread of its own is that process's parent. So the caller waits neither for a start, which
// reads the machine's own disk, nor for an exit, which unmaps a guest's memory.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace atsfs::vhost {

class ProxyProcess {
 public:
  // Where the process finds its two descriptors.
  static constexpr int channel_number = STDIN_FILENO, hatch_number = STDERR_FILENO + 1;

  // If the program then cannot be run, `channel` is closed, as at any other end.
  static Result<std::shared_ptr<ProxyProcess>> start(FileDescriptor channel, FileDescriptor hatch);

  void kill();
  // For as long as its guest likes.
  void wait_for_end() const { has_ended_.wait(false); }
  // Why its channel has been closed.
  Error failure() const;

 private:
  void live(FileDescriptor channel, FileDescriptor hatch);
  void set_child(pid_t child);

  std::mutex mutex_;
  pid_t child_ = 0;  // only while nobody else can have that id
  bool is_killed_ = false;
  std::atomic<int> error_at_start_ = 0;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace atsfs::vhost
