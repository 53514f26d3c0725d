#include "guest/workers.h"

#include <sched.h>

#include <asio/post.hpp>

namespace atsfs {

size_t Workers::default_count(size_t sessions) {
  constexpr size_t cores_for_each = 4;
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return 0;
  return std::min(CPU_COUNT(&cores) / cores_for_each, sessions);
}

Workers::Workers(EventLoop& core, size_t count, Use use) : core_(core), count_(count), use_(use) {
  while (workers_.size() < count) start_thread();
}

void Workers::start_thread() {
  Worker& worker = workers_.emplace_back();
  worker.thread = std::jthread([&worker] { worker.loop.run(worker.stay()); });
  pthread_setname_np(worker.thread.native_handle(),
                     fmt::format("worker {}", workers_.size()).c_str());
}

ThreadId Workers::next_in_turn() {
  if (workers_.empty()) start_thread();
  return {uint8_t(turns_++ % workers_.size() + 1)};
}

Workers::~Workers() {
  for (Worker& worker : workers_) {
    asio::post(worker.loop.context(), [&worker] { worker.dismissed.notify_all(); });
  }
}

Task<> Workers::Worker::stay() { co_await dismissed.wait(); }

EventLoop& Workers::loop(ThreadId thread) {
  return thread == the_core ? core_ : workers_.at(thread.value - 1).loop;
}

std::vector<EventLoop*> Workers::loops() {
  std::vector<EventLoop*> loops;
  for (size_t index = 0; index < count_; ++index) loops.push_back(&workers_[index].loop);
  return loops;
}

}  // namespace atsfs
