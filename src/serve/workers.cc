#include "serve/workers.h"

#include <sched.h>

#include <asio/post.hpp>

namespace atsfs {

size_t Workers::default_count(size_t sessions) {
  constexpr size_t cores_for_each = 4;
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return 0;
  return std::min(CPU_COUNT(&cores) / cores_for_each, sessions);
}

Workers::Workers(EventLoop& core, size_t count, Use use) : core_(core), use_(use), workers_(count) {
  for (size_t number = 1; Worker & worker : workers_) {
    worker.thread = std::jthread([&worker] { worker.loop.run(worker.stay()); });
    pthread_setname_np(worker.thread.native_handle(), fmt::format("worker {}", number++).c_str());
  }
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
  for (Worker& worker : workers_) loops.push_back(&worker.loop);
  return loops;
}

}  // namespace atsfs
