// Gives the kernel the answers to reads, so that nobody else waits for one.
//
// Inside the answer to an asynchronous read, even a failed one, the kernel locks each of the
// caller's pages. A user can keep one locked for ever, and no signal ends that wait. A request does
// not show whether it is asynchronous.
//
// A worker sends root's itself, with a StandIn. The others go to a pool, whose threads leave all
// but root's to an AnswerProxy.
//
// Invariants:
// - One user's answers take a few threads at most, and an idle thread is anybody's.
// - The core never sends such an answer.
// - Only root's reads can keep the daemon from ending or unmounting, unless the machine is out of
// processes.
#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <condition_variable>
#include <coroutine>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/stand_in.h"
#include "base/task.h"
#include "fuse/buffer_pool.h"

namespace atsfs::fuse {

class ReadAnswers {
 public:
  explicit ReadAnswers(std::span<EventLoop* const> workers);
  // No answer may be waiting.
  ~ReadAnswers();

  // From any thread, whose loop is `here`, and for any request. Returns once it has been sent or
  // given up. The body of a read's answer must lie in `memory`.
  Task<> send(Runtime& here, int device, const fuse_in_header& request, int error,
              std::span<const uint8_t> body = {}, BufferPool::Buffer* memory = nullptr);
  // From now on a user whose answer is stuck gets no more, and the connection must be aborted.
  void begin_unmount() { is_unmounting_ = true; }
  // One whose answer has held a thread for some seconds, so that this process cannot end.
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
  std::set<uint32_t> given_up_;     // users
  std::atomic<bool> is_unmounting_ = false;
  std::deque<Answer*> ready_;
  std::condition_variable has_work_;
  size_t threads_ = 0, admitted_ = 0;
  bool is_ending_ = false;
  std::condition_variable has_ended_;
};

}  // namespace atsfs::fuse
