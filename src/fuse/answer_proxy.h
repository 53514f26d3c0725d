// A process that writes answers to /dev/fuse for one thread. No signal ends its wait for a caller's
// page, but the thread that waits for it can be killed, and so the daemon can end.
//
// It shares the daemon's memory, so that no answer is copied. Of the daemon's descriptors it has
// only the device, during an answer.
#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <memory>
#include <span>

#include "base/file_descriptor.h"

namespace atsfs::fuse {

class AnswerProxy {
 public:
  enum class Outcome {
    sent,
    unsent,  // there can be no process, or it has been killed; the kernel drops a second answer
    left,    // to a process that has been killed in vain, and may yet read the body
  };

  AnswerProxy();
  AnswerProxy(const AnswerProxy&) = delete;
  ~AnswerProxy();

  // While `is_unmounting`, it waits for a few seconds at most.
  Outcome send(int device, fuse_out_header header, std::span<const uint8_t> body,
               const std::atomic<bool>& is_unmounting);

 private:
  struct Shared;

  static int live(void* shared);
  bool start();
  void stop();
  void leave();

  std::unique_ptr<Shared> shared_;
  FileDescriptor channel_;
  pid_t child_ = 0;
};

}  // namespace atsfs::fuse
