#include "vhost/listener.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/un.h>
#include <unistd.h>

#include "base/hooks.h"
#include "machine/fd_message.h"

namespace atsfs::vhost {
namespace {

constexpr int backlog = 8;
constexpr size_t max_name_bytes = 82;  // what an address has left after path_of() a directory
constexpr Duration pause_after_failure = 100ms;  // such as being short of descriptors
constexpr Duration fd_proxy_interval = 20ms;
constexpr int max_looks_at_fd_proxy = 250;  // one that was killed may never hang up

Descriptor make_socket() {
  return Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

// As a path, for the calls that take no descriptor.
std::string path_of(const Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.number());
}

std::optional<sockaddr_un> address_of(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) return std::nullopt;
  path.copy(address.sun_path, sizeof address.sun_path);
  return address;
}

// If that is a symbolic link, the link itself.
Descriptor open_entry(int directory, const std::filesystem::path& name, struct stat& status) {
  Descriptor entry(openat(directory, name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  return entry && fstat(entry.number(), &status) == 0 ? std::move(entry) : Descriptor();
}

bool is_ours(const struct stat& status) { return status.st_uid == 0 || status.st_uid == geteuid(); }

// Such a link as /proc/PID/root does not lead where its text says.
bool is_in_proc(const Descriptor& link) {
  struct statfs filesystem;
  return fstatfs(link.number(), &filesystem) == 0 && filesystem.f_type == PROC_SUPER_MAGIC;
}

Result<Descriptor> open_directory(int start, const std::filesystem::path& path, int& links_left) {
  Descriptor here;
  for (const std::filesystem::path& name : path / ".") {
    const int parent = here ? here.number() : start;
    struct stat status;
    Descriptor next = open_entry(parent, name, status);
    if (!next) return fail_with_errno(Code::io, "cannot find {}", path.native());
    if (S_ISLNK(status.st_mode)) {
      std::array<char, PATH_MAX> target{};
      if (!is_ours(status) || links_left-- == 0 ||
          readlinkat(next.number(), "", target.data(), target.size() - 1) < 0) {
        return fail(Code::denied, "{} has a link that is not root's, or a loop. Give the real path",
                    path.native());
      }
      if (is_in_proc(next)) {
        next = Descriptor(openat(parent, name.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
        if (!next) return fail_with_errno(Code::io, "cannot find {}", path.native());
      } else {
        ASSIGN(next, open_directory(parent, target.data(), links_left));
      }
    }
    here = std::move(next);
  }
  return here;
}

Result<Descriptor> open_directory_of(const std::filesystem::path& path) {
  int links_left = 16;
  return open_directory(AT_FDCWD, path.parent_path(), links_left);
}

Descriptor find_socket(const Descriptor& directory, const std::filesystem::path& name,
                       struct stat& status) {
  Descriptor entry = open_entry(directory.number(), name, status);
  return entry && S_ISSOCK(status.st_mode) ? std::move(entry) : Descriptor();
}

bool is_abandoned(const Descriptor& file) {
  const sockaddr_un address = *address_of(path_of(file));
  Descriptor probe = make_socket();
  shutdown(probe.number(), SHUT_RD);  // or a stranger who listens there could send us descriptors
  return connect(probe.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) !=
             0 &&
         errno == ECONNREFUSED;
}

}  // namespace

Status Listener::listen(const std::filesystem::path& path, std::optional<Owner> owner) {
  const std::filesystem::path name = path.filename();
  if (!address_of(path) || name.native().size() > max_name_bytes) {
    return fail(Code::name_too_long,
                "the path of a socket may have {} bytes, and its name {}; choose a shorter one",
                sizeof sockaddr_un::sun_path - 1, max_name_bytes);
  }
  ASSIGN(directory_, open_directory_of(path));
  struct stat status;
  if (const Descriptor old = find_socket(directory_, name, status); old && is_abandoned(old))
    unlinkat(directory_.number(), name.c_str(), 0);

  Descriptor socket = make_socket();
  const sockaddr_un address = *address_of(path_of(directory_) / name);
  // Linux gives the socket's mode to the file that bind() makes.
  if (fchmod(socket.number(), S_IRUSR | S_IWUSR) != 0 ||
      bind(socket.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return fail_with_errno(Code::io, "cannot make the socket {}", path.native());
  }
  path_ = path;
  if (owner) {
    const Descriptor made = find_socket(directory_, name, status);
    if (!made || !is_ours(status) || status.st_nlink != 1) {
      return fail(Code::denied, "{} was replaced as it was made. Choose a path under /run",
                  path.native());
    }
    if (fchownat(made.number(), "", owner->user, owner->group, AT_EMPTY_PATH) != 0)
      return fail_with_errno(Code::io, "cannot change the owner of {}", path.native());
  }
  if (::listen(socket.number(), backlog) != 0)
    return fail_with_errno(Code::io, "cannot listen on a socket");
  return adopt(socket_, std::move(socket));
}

bool Listener::inherit(const std::filesystem::path& path, Descriptor socket) {
  if (!socket) return false;
  directory_ = open_directory_of(path).value_or(Descriptor());
  struct stat status;
  if (!socket.is_open_to_peer() || !find_socket(directory_, path.filename(), status)) {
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
  if (!path_.empty()) unlinkat(directory_.number(), path_.filename().c_str(), 0);
  path_.clear();
  directory_ = {};
}

}  // namespace atsfs::vhost
