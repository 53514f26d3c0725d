#include "device/kernel/blocking_calls.h"

#include <asio/post.hpp>
#include <atomic>
#include <mutex>

namespace atsfs {

struct BlockingCalls::Call {
  std::function<void()> work;
  Signal ended;
  std::atomic<bool> abandoned = false;
};

struct BlockingCalls::Owner {
  std::mutex mutex;
  asio::io_context* context = nullptr;  // null once it is gone
  std::atomic<size_t> unfinished = 0;
};

BlockingCalls::BlockingCalls(EventLoop& loop) : loop_(loop), owner_(std::make_shared<Owner>()) {
  owner_->context = &loop.context();
}

BlockingCalls::~BlockingCalls() {
  ATSFS_ASSERT(waiting_.empty());
  std::scoped_lock lock(owner_->mutex);
  owner_->context = nullptr;
}

Task<bool> BlockingCalls::run(std::function<void()> work) {
  std::shared_ptr<Call> call(new Call{std::move(work), Signal(loop_)});
  ++owner_->unfinished;
  crew_.run([call, owner = owner_]() mutable {
    if (!call->abandoned) call->work();
    call->work = nullptr;
    std::scoped_lock lock(owner->mutex);
    --owner->unfinished;
    if (!owner->context) return;
    asio::post(*owner->context, [call = std::move(call)] { call->ended.notify_all(); });
  });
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
}

bool BlockingCalls::is_busy() const { return owner_->unfinished > 0; }

}  // namespace atsfs
