#include "vhost/listener.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "base/hooks.h"
#include "machine/fd_message.h"

namespace atsfs::vhost {
namespace {

constexpr int backlog = 8;
constexpr Duration pause_after_failure = 100ms;  // such as being short of descriptors
constexpr Duration fd_proxy_interval = 20ms;
constexpr int max_looks_at_fd_proxy = 250;  // one that was killed may never hang up

Descriptor make_socket() {
  return Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

bool is_abandoned(const sockaddr_un& address) {
  struct stat status;
  if (lstat(address.sun_path, &status) != 0 || !S_ISSOCK(status.st_mode)) return false;
  Descriptor probe = make_socket();
  shutdown(probe.number(), SHUT_RD);  // or a stranger who listens there could send us descriptors
  return connect(probe.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) !=
             0 &&
         errno == ECONNREFUSED;
}

}  // namespace

Status Listener::listen(const std::filesystem::path& path, std::optional<Owner> owner) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof address.sun_path) {
    return fail(Code::name_too_long, "the path of a socket may have {} bytes; choose a shorter one",
                sizeof address.sun_path - 1);
  }
  path.native().copy(address.sun_path, sizeof address.sun_path);
  if (is_abandoned(address)) unlink(path.c_str());

  Descriptor socket = make_socket();
  // Linux gives the socket's mode to the file that bind() makes.
  if (fchmod(socket.number(), S_IRUSR | S_IWUSR) != 0 ||
      bind(socket.number(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return fail_with_errno(Code::io, "cannot make the socket {}", path.native());
  }
  path_ = path;
  if (owner && lchown(path.c_str(), owner->user, owner->group) != 0) {
    return fail_with_errno(Code::io, "cannot change the owner of {}", path.native());
  }
  if (::listen(socket.number(), backlog) != 0)
    return fail_with_errno(Code::io, "cannot listen on a socket");
  return adopt(socket_, std::move(socket));
}

bool Listener::inherit(const std::filesystem::path& path, Descriptor socket) {
  std::error_code ignored;
  if (!socket) return false;
  if (!socket.is_open_to_peer() || !is_socket(path, ignored)) {
    hang_up(std::move(socket));
    return false;
  }
  if (!adopt(socket_, std::move(socket))) return false;
  path_ = path;
  return true;
}

Descriptor Listener::copy_of_socket() {
  return Descriptor(fcntl(socket_.native_handle(), F_DUPFD_CLOEXEC, 0), closer_);
}

Task<Descriptor> Listener::accept() {
  while (socket_.is_open()) {
    release_escort();
    std::error_code cancelled = co_await readable(socket_);
    if (cancelled || !socket_.is_open()) break;
    Descriptor connection;
    if (!closer_->is_full()) connection = co_await take_caller();
    // Otherwise recvmsg() would skip urgent data, and close the descriptors that came with it.
    const int on = 1;
    if (connection &&
        setsockopt(connection.number(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on) == 0) {
      co_return connection;
    }
    co_await loop_.sleep(pause_after_failure);
  }
  co_return Descriptor();
}

// Through the fd proxy, or a daemon that died before its keeper had a copy would make the last
// close.
Task<Descriptor> Listener::take_caller() {
  FdProxy* const fd_proxy = guard("fd_proxy_accepts_callers") ? closer_->fd_proxy() : nullptr;
  const int listener = socket_.native_handle();
  if (!fd_proxy) co_return Descriptor(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC), closer_);

  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) co_return Descriptor();
  Descriptor channel(ends[0], closer_);
  const Status asked = fd_proxy->accept(listener, Descriptor(ends[1], closer_).number());
  if (!asked) spdlog::error("{} takes no calls: {}", path_.native(), asked.error().message);
  for (int look = 0; asked && socket_.is_open() && look < max_looks_at_fd_proxy; ++look) {
    char byte = 0;
    FdMessage answer = receive_fd_message(channel.number(), {&byte, 1}, MSG_DONTWAIT);
    if (answer.bytes < 0 && errno == EAGAIN) {
      co_await wait_for_input(loop_, channel.number(), fd_proxy_interval);
      continue;
    }
    if (answer.descriptors.empty()) break;
    escort_ = std::move(channel);
    co_return Descriptor(answer.descriptors[0].release(), closer_);
  }
  co_return Descriptor();
}

void Listener::release_escort() {
  if (escort_) send(std::exchange(escort_, {}).number(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Listener::close() {
  if (socket_.is_open()) hang_up(Descriptor(socket_.release(), closer_));
  if (!path_.empty()) unlink(std::exchange(path_, {}).c_str());
}

}  // namespace atsfs::vhost
