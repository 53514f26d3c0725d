// Gives the kernel the answers to reads, on threads that nobody else waits for.
//
// Inside the answer to an asynchronous read, even a failed one, the kernel locks each of the
// caller's pages. A user can keep one locked for ever, and no signal ends that wait. A request does
// not show whether it is asynchronous.
//
// Invariants:
// - A thread serves one user, who has a few at most, and none after some seconds without a read.
// - No thread that has a loop sends such an answer.
#pragma once

#include <linux/fuse.h>

#include <condition_variable>
#include <coroutine>
#include <deque>
#include <map>
#include <mutex>
#include <span>

#include "base/runtime.h"
#include "base/task.h"

namespace atsfs::fuse {

class ReadAnswers {
 public:
  // No answer may be waiting.
  ~ReadAnswers();

  // From any thread, whose loop is `here`, and for any request. Returns once it has been sent.
  Task<> send(Runtime& here, int device, const fuse_in_header& request, int error,
              std::span<const uint8_t> body = {});

 private:
  struct Answer;
  struct Line {
    std::deque<Answer*> waiting;
    std::condition_variable has_work;
    size_t threads = 0, idle = 0;
  };

  bool line_up(uint32_t user, Answer& answer);
  void work(uint32_t user);

  std::mutex mutex_;
  std::map<uint32_t, Line> lines_;  // of the users that have a thread
  size_t threads_ = 0;
  bool is_ending_ = false;
  std::condition_variable has_ended_;
};

}  // namespace atsfs::fuse
