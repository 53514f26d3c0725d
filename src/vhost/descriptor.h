// File descriptors that came from a front end. It shares their state with us, O_NONBLOCK included,
// so nothing here trusts one not to block, not even in close().
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <utility>

#include "base/completion.h"
#include "base/event_loop.h"
#include "base/result.h"
#include "machine/background_closer.h"

namespace atsfs::vhost {

class Descriptor {
 public:
  Descriptor() = default;
  // With no `closer` it is our own, and is closed at once.
  explicit Descriptor(int number, std::shared_ptr<BackgroundCloser> closer = {})
      : number_(number), closer_(std::move(closer)) {}
  Descriptor(Descriptor&& other) noexcept : Descriptor(other.release(), other.closer_) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    std::swap(closer_, other.closer_);
    return *this;
  }
  ~Descriptor();

  explicit operator bool() const { return number_ >= 0; }
  int number() const { return number_; }
  int release() { return std::exchange(number_, -1); }
  const std::shared_ptr<BackgroundCloser>& closer() const { return closer_; }

  Result<Descriptor> duplicate() const;

  bool is_event() const;
  bool is_socket() const;
  // For a socket: neither end has shut it down.
  bool is_open_to_peer() const;
  // On tmpfs or hugetlbfs. A page fault on any other file could wait for anything, even for us.
  bool is_memory() const;

  // For an eventfd. It blocks while a front end keeps the counter full, so only a ring proxy
  // signals one of theirs.
  void signal() const;
  bool is_full() const;

 private:
  int number_ = -1;
  std::shared_ptr<BackgroundCloser> closer_;
};

Result<Descriptor> make_event();
void clear_event(int descriptor);

// co_await readable(stream): an error if the stream was cancelled or closed meanwhile.
inline auto readable(asio::posix::stream_descriptor& stream) {
  return completion([&stream](auto done) { stream.async_wait(stream.wait_read, done); });
}

// For a descriptor of our own, which it may leave non-blocking. It can also return early.
Task<> wait_for_input(EventLoop& loop, int descriptor, Duration limit);

// Hands `descriptor` to the event loop, closing what `stream` had before.
Status adopt(asio::posix::stream_descriptor& stream, Descriptor descriptor);
// The peer sees the end at once. Closing comes later, since it drops whatever the peer has queued.
void hang_up(Descriptor socket);

}  // namespace atsfs::vhost
