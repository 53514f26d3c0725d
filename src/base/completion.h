// Awaits an Asio operation:
//
//   std::error_code error = co_await completion([&](auto done) { socket.async_wait(kind, done); });
#pragma once

#include <coroutine>
#include <system_error>

namespace atsfs {

template <typename Start>
auto completion(Start start) {
  struct Awaiter : std::suspend_always {
    Start start;
    std::error_code error;

    void await_suspend(std::coroutine_handle<> self) {
      start([this, self](std::error_code result, auto&&...) {
        error = result;
        self.resume();
      });
    }
    std::error_code await_resume() const { return error; }
  };
  return Awaiter{{}, std::move(start)};
}

}  // namespace atsfs
