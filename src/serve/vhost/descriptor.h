// File descriptors that came from a front end. It shares their state with us, O_NONBLOCK included,
// so nothing here trusts one not to block.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <utility>

#include "base/result.h"
#include "serve/completion.h"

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

// co_await readable(stream): an error if the stream was cancelled or closed meanwhile.
inline auto readable(asio::posix::stream_descriptor& stream) {
  return completion([&stream](auto done) { stream.async_wait(stream.wait_read, done); });
}

// Hands `descriptor` to the event loop, closing what `stream` had before.
Status adopt(asio::posix::stream_descriptor& stream, Descriptor descriptor);

}  // namespace atsfs::vhost
