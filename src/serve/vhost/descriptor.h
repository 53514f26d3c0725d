// File descriptors that came from a front end. It shares their state with us, O_NONBLOCK included,
// so nothing here trusts one not to block.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <coroutine>
#include <utility>

#include "base/result.h"

namespace atsfs::vhost {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  explicit operator bool() const { return number_ >= 0; }
  int number() const { return number_; }
  int release() { return std::exchange(number_, -1); }

  bool is_event() const;
  bool is_socket() const;
  // On tmpfs or hugetlbfs. A page fault on any other file could wait for anything, even for us.
  bool is_memory() const;

  // For an eventfd. False, within a tenth of a second, if the front end has jammed its counter.
  bool signal() const;

 private:
  int number_ = -1;
};

void clear_event(int descriptor);

// An error that ends with the text of errno.
std::unexpected<Error> system_failure(std::string_view action);

// co_await readable(stream): false if the stream was cancelled or closed meanwhile.
inline auto readable(asio::posix::stream_descriptor& stream) {
  struct Awaiter : std::suspend_always {
    asio::posix::stream_descriptor& stream;
    bool ready = false;

    void await_suspend(std::coroutine_handle<> self) {
      stream.async_wait(stream.wait_read, [this, self](std::error_code error) {
        ready = !error;
        self.resume();
      });
    }
    bool await_resume() const { return ready; }
  };
  return Awaiter{{}, stream};
}

// Hands `descriptor` to the event loop, closing what `stream` had before.
Status adopt(asio::posix::stream_descriptor& stream, Descriptor descriptor);

}  // namespace atsfs::vhost
