#include "fuse/read_answers.h"

#include <sys/uio.h>

#include <system_error>
#include <thread>

namespace atsfs::fuse {
namespace {

// One user may run every guest, and an answer copies its data.
constexpr size_t max_threads_of_a_user = 8, max_threads_in_all = 1024;
constexpr Duration longest_idleness = 10s, pause_without_a_thread = 10ms;

// It fails only if the mount has been aborted, and then nobody waits for it.
void send_answer(int device, uint64_t request, int error, std::span<const uint8_t> body) {
  fuse_out_header header{uint32_t(sizeof header + body.size()), -error, request};
  const iovec parts[] = {{&header, sizeof header},
                         {const_cast<uint8_t*>(body.data()), body.size()}};
  std::ignore = writev(device, parts, std::size(parts));
}

}  // namespace

// Awaiting it gives false if no thread could take it.
struct ReadAnswers::Answer : std::suspend_always {
  bool await_suspend(std::coroutine_handle<> self) {
    waiter = self;
    return owner.line_up(request.uid, *this);
  }
  bool await_resume() const { return is_sent; }

  ReadAnswers& owner;
  Runtime& origin;
  int device;
  const fuse_in_header& request;
  int error;
  std::span<const uint8_t> body;
  std::coroutine_handle<> waiter{};
  bool is_sent = false;
};

ReadAnswers::~ReadAnswers() {
  std::unique_lock lock(mutex_);
  is_ending_ = true;
  for (auto& [user, line] : lines_) line.has_work.notify_all();
  has_ended_.wait(lock, [this] { return threads_ == 0; });
}

Task<> ReadAnswers::send(Runtime& here, int device, const fuse_in_header& request, int error,
                         std::span<const uint8_t> body) {
  if (request.opcode != FUSE_READ) co_return send_answer(device, request.unique, error, body);
  Answer answer{{}, *this, here, device, request, error, body};
  while (!co_await answer) co_await here.sleep(pause_without_a_thread);
}

bool ReadAnswers::line_up(uint32_t user, Answer& answer) {
  const std::scoped_lock lock(mutex_);
  Line& line = lines_[user];
  if (line.waiting.size() >= line.idle && line.threads < max_threads_of_a_user &&
      threads_ < max_threads_in_all) {
    try {
      std::thread thread(&ReadAnswers::work, this, user);
      pthread_setname_np(thread.native_handle(), "answers");
      thread.detach();
      ++line.threads, ++threads_;
    } catch (const std::system_error&) {  // the machine is out of threads
    }
  }
  if (line.threads == 0) {
    lines_.erase(user);
    return false;
  }
  line.waiting.push_back(&answer);
  line.has_work.notify_one();
  return true;
}

void ReadAnswers::work(uint32_t user) {
  std::unique_lock lock(mutex_);
  Line& line = lines_.at(user);
  for (;;) {
    ++line.idle;
    line.has_work.wait_for(lock, longest_idleness,
                           [&] { return !line.waiting.empty() || is_ending_; });
    --line.idle;
    if (line.waiting.empty()) break;
    Answer& answer = *line.waiting.front();
    line.waiting.pop_front();
    lock.unlock();
    send_answer(answer.device, answer.request.unique, answer.error, answer.body);
    answer.is_sent = true;
    answer.origin.send(answer.waiter);
    lock.lock();
  }
  if (--line.threads == 0) lines_.erase(user);
  if (--threads_ == 0) has_ended_.notify_all();
}

}  // namespace atsfs::fuse
