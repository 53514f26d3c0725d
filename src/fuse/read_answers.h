// Gives the kernel the answers to reads, so that nobody else waits for one.
//
// Inside the answer to an asynchronous read, even a failed one, the kernel locks each of the
// caller's pages. A user can keep one locked for ever, and no signal ends that wait. A request does
// not show whether it is asynchronous.
//
// A worker sends its own, with a StandIn. Those that it may not risk, and the core's, go to a pool.
//
// Invariants:
// - One user's answers take a few threads at most, and an idle thread is anybody's.
// - The core never sends such an answer.
#pragma once

#include <linux/fuse.h>

#include <condition_variable>
#include <coroutine>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/stand_in.h"
#include "base/task.h"

namespace atsfs::fuse {

class ReadAnswers {
 public:
  explicit ReadAnswers(std::span<EventLoop* const> workers);
  // No answer may be waiting.
  ~ReadAnswers();

  // From any thread, whose loop is `here`, and for any request. Returns once it has been sent.
  Task<> send(Runtime& here, int device, const fuse_in_header& request, int error,
              std::span<const uint8_t> body = {});
  // One whose answer has been on its way for some seconds. This process cannot end before it does.
  std::optional<uint32_t> find_stuck_user();

 private:
  struct Answer;
  struct Line {
    std::vector<Answer*> admitted;  // each is ready, or is being sent
    std::deque<Answer*> waiting;
  };

  bool line_up(Answer& answer);
  void admit(Line& line, Answer& answer);
  void work();

  std::map<const Runtime*, StandIn> stand_ins_;
  std::mutex mutex_;
  std::map<uint32_t, Line> lines_;  // of the users that have an answer
  std::deque<Answer*> ready_;
  std::condition_variable has_work_;
  size_t threads_ = 0, admitted_ = 0;
  bool is_ending_ = false;
  std::condition_variable has_ended_;
};

}  // namespace atsfs::fuse
