#include "device/kernel/crew.h"

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace atsfs {
namespace {

constexpr size_t max_threads = 256;  // more than a kernel path takes commands at once

}  // namespace

struct Crew::Shared {
  void serve() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    pthread_setname_np(pthread_self(), "atsfs-crew");
    std::unique_lock lock(mutex);
    for (;;) {
      news.wait(lock, [this] { return !queue.empty() || is_dismissed; });
      if (queue.empty()) return;
      std::function<void()> work = std::move(queue.front());
      queue.pop_front();
      lock.unlock();
      std::exchange(work, nullptr)();  // what it owns may include the Crew
      lock.lock();
      --unfinished;
    }
  }

  std::mutex mutex;
  std::condition_variable news;
  std::deque<std::function<void()>> queue;
  size_t threads = 0, unfinished = 0;
  bool is_dismissed = false;
};

Crew::Crew() : shared_(std::make_shared<Shared>()) {}

Crew::~Crew() {
  std::scoped_lock lock(shared_->mutex);
  shared_->is_dismissed = true;
  shared_->news.notify_all();
}

void Crew::run(std::function<void()> work) {
  const std::shared_ptr<Shared> shared = shared_;
  std::unique_lock lock(shared->mutex);
  shared->queue.push_back(std::move(work));
  const bool needs_thread = ++shared->unfinished > shared->threads && shared->threads < max_threads;
  shared->threads += needs_thread;
  lock.unlock();
  if (needs_thread) std::thread([shared] { shared->serve(); }).detach();
  shared->news.notify_one();
}

}  // namespace atsfs
