// A member function that can wait wherever a coroutine can: in a run queue, for a Signal, or on its
// way to another thread. It has no frame, so the data path keeps a request's state in one object.
//
//   next_.set<&Request::on_reply>(this);
//   runtime.send(next_.handle());
//
// It begins as a coroutine's frame does, with the two functions that resume and destroy that.
// std::noop_coroutine() is built in the same way.
#pragma once

#include <coroutine>
#include <exception>

#include "base/frame_pool.h"

namespace atsfs {

class Callback {
 public:
  Callback() = default;
  Callback(const Callback&) = delete;

  template <auto Method, typename Object>
  std::coroutine_handle<> set(Object* object) {
    object_ = object;
    resume_ = [](Callback* self) { (static_cast<Object*>(self->object_)->*Method)(); };
    return handle();
  }

  // The call may destroy the Callback.
  std::coroutine_handle<> handle() { return std::coroutine_handle<>::from_address(this); }

 private:
  void (*resume_)(Callback*) = nullptr;
  [[maybe_unused]] void (*destroy_)(Callback*) = nullptr;
  void* object_ = nullptr;
};

// A base for what is made for each request. It comes from its thread's free list, and not the heap.
struct Pooled {
  static void* operator new(size_t bytes) { return allocate_frame(bytes); }
  static void operator delete(void* object, size_t bytes) { free_frame(object, bytes); }
};

// A coroutine that begins at once and has no owner: the unusual part of a request, which ends by
// resuming whoever waits for that request.
struct Detached {
  struct promise_type : Pooled {
    Detached get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

// co_await started_by([&](std::coroutine_handle<> self) { ... }): for a coroutine that uses the
// data path. `start` sees to it that `self` is resumed, which it may do as its last step.
template <typename Start>
auto started_by(Start start) {
  struct Awaiter : std::suspend_always {
    Start start;
    void await_suspend(std::coroutine_handle<> self) { start(self); }
  };
  return Awaiter{{}, start};
}

}  // namespace atsfs
