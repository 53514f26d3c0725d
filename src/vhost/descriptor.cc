#include "vhost/descriptor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

namespace atsfs::vhost {

Descriptor::~Descriptor() {
  if (number_ < 0) return;
  if (closer_) {
    closer_->close(number_);
  } else {
    close(number_);
  }
}

Result<Descriptor> Descriptor::duplicate() const {
  Descriptor copy(fcntl(number_, F_DUPFD_CLOEXEC, 0), closer_);
  if (!copy) return fail_with_errno(Code::io, "cannot copy a descriptor");
  return copy;
}

bool Descriptor::is_event() const { return is_eventfd(number_); }
bool Descriptor::is_socket() const { return is_unix_socket(number_); }
bool Descriptor::is_memory() const { return is_memory_file(number_); }

bool Descriptor::is_open_to_peer() const {
  pollfd event{number_, POLLRDHUP};
  return number_ >= 0 && poll(&event, 1, 0) == 0;
}

void Descriptor::signal() const { eventfd_write(number_, 1); }

bool Descriptor::is_full() const {
  pollfd event{number_, POLLOUT};
  return poll(&event, 1, 0) == 0;
}

Result<Descriptor> make_event() {
  Descriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event) return fail_with_errno(Code::io, "cannot make an eventfd");
  return event;
}

void clear_event(int descriptor) {
  uint64_t count;
  iovec into{&count, sizeof count};
  std::ignore = preadv2(descriptor, &into, 1, -1, RWF_NOWAIT);
}

Task<> wait_for_input(EventLoop& loop, int descriptor, Duration limit) {
  asio::posix::stream_descriptor stream(loop.context());
  if (std::error_code error; stream.assign(descriptor, error)) {
    co_await loop.sleep(limit);
    co_return;
  }
  const TimerId timer = loop.schedule(limit, [&stream] { stream.cancel(); });
  co_await readable(stream);
  loop.cancel(timer);
  stream.release();
}

Status adopt(asio::posix::stream_descriptor& stream, Descriptor descriptor) {
  std::error_code error;
  stream.close();
  if (stream.assign(descriptor.number(), error)) {
    return fail(Code::io, "cannot watch a descriptor: {}", error.message());
  }
  descriptor.release();
  return ok();
}

void hang_up(Descriptor socket) {
  shutdown(socket.number(), SHUT_RDWR);
  if (socket.closer()) socket.closer()->empty(socket.number());
}

}  // namespace atsfs::vhost
