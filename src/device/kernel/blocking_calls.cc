#include "device/kernel/blocking_calls.h"

#include <asio/post.hpp>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

namespace atsfs {
namespace {

constexpr size_t max_threads = 256;  // more than a kernel path takes commands at once

}  // namespace

struct BlockingCalls::Call {
  std::function<void()> work;
  Signal ended;
  bool abandoned = false;
};

struct BlockingCalls::Crew {
  void serve() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::unique_lock lock(mutex);
    for (;;) {
      news.wait(lock, [this] { return !queue.empty() || !context; });
      if (!context) return;
      std::shared_ptr<Call> call = std::move(queue.front());
      queue.pop_front();
      lock.unlock();
      std::exchange(call->work, nullptr)();
      lock.lock();
      --unfinished;
      if (context) asio::post(*context, [call = std::move(call)] { call->ended.notify_all(); });
    }
  }

  std::mutex mutex;
  std::condition_variable news;
  asio::io_context* context = nullptr;  // null once the owner is gone
  std::deque<std::shared_ptr<Call>> queue;
  size_t threads = 0, unfinished = 0;
};

BlockingCalls::BlockingCalls(EventLoop& loop) : loop_(loop), crew_(std::make_shared<Crew>()) {
  crew_->context = &loop.context();
}

BlockingCalls::~BlockingCalls() {
  ATSFS_ASSERT(waiting_.empty());
  std::scoped_lock lock(crew_->mutex);
  crew_->context = nullptr;
  crew_->news.notify_all();
}

Task<bool> BlockingCalls::run(std::function<void()> work) {
  std::shared_ptr<Call> call(new Call{std::move(work), Signal(loop_)});
  {
    std::scoped_lock lock(crew_->mutex);
    crew_->queue.push_back(call);
    if (++crew_->unfinished > crew_->threads && crew_->threads < max_threads) {
      ++crew_->threads;
      std::thread([crew = crew_] { crew->serve(); }).detach();
    }
  }
  crew_->news.notify_one();
  waiting_.insert(call.get());
  co_await call->ended.wait();
  waiting_.erase(call.get());
  co_return !call->abandoned;
}

void BlockingCalls::abandon() {
  for (Call* call : waiting_) {
    call->abandoned = true;
    call->ended.notify_all();
  }
  std::scoped_lock lock(crew_->mutex);
  crew_->unfinished -= crew_->queue.size();
  crew_->queue.clear();
}

bool BlockingCalls::is_busy() const {
  std::scoped_lock lock(crew_->mutex);
  return crew_->unfinished > 0;
}

}  // namespace atsfs
