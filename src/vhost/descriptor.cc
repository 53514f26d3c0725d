#include "vhost/descriptor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/units.h"

namespace atsfs::vhost {
namespace {

// A write to a full eventfd blocks, and no flag of the call prevents that. So a second thread
// interrupts a write that it finds still running at two looks in a row. After a second with no
// write it sleeps until the next.
class WriteWatchdog {
 public:
  WriteWatchdog() {
    struct sigaction action = {};
    action.sa_handler = [](int) {};
    sigaction(SIGURG, &action, nullptr);
    thread_ = std::jthread([this](std::stop_token stop) { watch(stop); });
  }

  ssize_t write(int descriptor, uint64_t value) {
    ++step_;  // before the look at `is_asleep_`, so that one of us sees the other
    if (is_asleep_) {
      std::scoped_lock lock(mutex_);
      woken_.notify_one();
    }
    ssize_t written = ::write(descriptor, &value, sizeof value);
    step_.store(step_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    return written;
  }

 private:
  void watch(std::stop_token stop) {
    constexpr int looks_before_sleep = 20;
    std::unique_lock lock(mutex_);
    for (int quiet_looks = 0; !stop.stop_requested();) {
      const uint64_t last = step_;
      woken_.wait_for(lock, stop, 50ms, [] { return false; });
      if (step_ != last) {
        quiet_looks = 0;
      } else if (last % 2 == 1) {
        pthread_kill(writer_, SIGURG);
      } else if (++quiet_looks == looks_before_sleep) {
        is_asleep_ = true;
        woken_.wait(lock, stop, [&] { return step_ != last; });
        is_asleep_ = false;
        quiet_looks = 0;
      }
    }
  }

  pthread_t writer_ = pthread_self();
  std::atomic<uint64_t> step_ = 0;  // odd during a write
  std::atomic<bool> is_asleep_ = false;
  std::mutex mutex_;
  std::condition_variable_any woken_;
  std::jthread thread_;
};

}  // namespace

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

bool Descriptor::signal() const {
  thread_local WriteWatchdog watchdog;
  return watchdog.write(number_, 1) > 0;
}

bool Descriptor::is_full() const {
  pollfd event{number_, POLLOUT};
  return poll(&event, 1, 0) == 0;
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
