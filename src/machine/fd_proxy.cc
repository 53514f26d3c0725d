#include "machine/fd_proxy.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <future>
#include <list>
#include <mutex>
#include <vector>

#include "base/assert.h"
#include "base/units.h"
#include "machine/fd_message.h"

namespace atsfs {
namespace {

// A job is one of these bytes, with the stranger's socket and the descriptor for the report.
constexpr char inspection = 'i', acceptance = 'a', emptying = 'e';

constexpr int job_queue_bytes = 4 * MiB;

bool has_no_queued_descriptors(int socket) {
  std::ifstream lines(fmt::format("/proc/self/fdinfo/{}", socket));
  for (std::string line; std::getline(lines, line);) {
    if (line == "scm_fds: 0") return true;
  }
  return false;
}

// The daemon only ever writes to a socket that it was sent, so nothing need reach it.
bool seal(int socket) {
  sockaddr peer;
  socklen_t bytes = sizeof peer;
  return getpeername(socket, &peer, &bytes) == 0 && shutdown(socket, SHUT_RD) == 0 &&
         has_no_queued_descriptors(socket);
}

bool is_harmless(const FileDescriptor& descriptor) {
  const int number = descriptor.number();
  return is_eventfd(number) || is_memory_file(number) || (is_unix_socket(number) && seal(number));
}

void inspect(FileDescriptor socket, const FileDescriptor& report) {
  char text[4 * KiB];
  FdMessage copies =
      receive_fd_message(socket.number(), {text, sizeof text}, MSG_PEEK | MSG_DONTWAIT);
  const char verdict = !copies.descriptors.empty() && !copies.lacks_descriptors &&
                       std::ranges::all_of(copies.descriptors, is_harmless);
  if (verdict) copies = {};  // the others are closed after the report, since that may never end
  std::ignore = write(report.number(), &verdict, 1);
}

// With no room for them, a read drops the descriptors.
void empty(FileDescriptor socket) {
  shutdown(socket.number(), SHUT_RDWR);
  while (FileDescriptor(accept(socket.number(), nullptr, nullptr))) continue;
  char ignored[4 * KiB];
  while (recv(socket.number(), ignored, sizeof ignored, MSG_DONTWAIT) > 0) continue;
}

void escort(FileDescriptor listener, const FileDescriptor& report) {
  FileDescriptor connection(accept(listener.number(), nullptr, nullptr));
  listener = {};
  char byte = 0;
  const bool is_released = send_fd_message(report.number(), {&byte, 1}, {connection.number()}) &&
                           receive_fd_message(report.number(), {&byte, 1}).bytes == 1;
  if (connection && !is_released) empty(std::move(connection));
}

void run_job(char kind, FileDescriptor socket, FileDescriptor report) {
  if (kind == inspection) inspect(std::move(socket), report);
  if (kind == acceptance) escort(std::move(socket), report);
  if (kind == emptying) empty(std::move(socket));
}

// Threads that each take a job and run it. One is always free, since any job may stick.
class Runners {
 public:
  // To exit sooner would leave the sockets of the innocent open for as long as any thread is stuck.
  // This thread runs no job, so that has_been_killed() can tell.
  void work_until_dismissed() {
    std::unique_lock lock(mutex_);
    hire();
    has_left_.wait(lock, [this] { return free_ == 0; });
    const std::list<std::future<void>> last = std::move(threads_);
    lock.unlock();
  }

 private:
  static constexpr size_t max_free = 4;

  void hire() {
    threads_.remove_if([](auto& each) { return each.wait_for(0s) == std::future_status::ready; });
    threads_.push_back(std::async(std::launch::async, [this] { run(); }));
    ++free_;
  }

  void run() noexcept {  // an fd proxy that is out of threads dies, and is replaced
    while (true) {
      char kind = 0;
      FdMessage fd_message = receive_fd_message(STDIN_FILENO, {&kind, 1});
      std::unique_lock lock(mutex_);
      ATSFS_ASSERT(free_ > 0);
      --free_;
      if (fd_message.bytes <= 0) {
        is_dismissed_ = true;
        return has_left_.notify_one();
      }
      if (free_ == 0) hire();
      lock.unlock();
      std::vector<FileDescriptor>& given = fd_message.descriptors;
      // With fewer we are out of descriptors, and it has failed.
      if (given.size() == 2) run_job(kind, std::move(given[0]), std::move(given[1]));
      given.clear();
      lock.lock();
      if (is_dismissed_ || free_ >= max_free) return;
      ++free_;
    }
  }

  std::mutex mutex_;
  std::condition_variable has_left_;
  std::list<std::future<void>> threads_;
  size_t free_ = 0;  // of those, waiting for a job
  bool is_dismissed_ = false;
};

// One with a thread that is stuck keeps its descriptors, so it never hangs up.
bool has_been_killed(pid_t fd_proxy) {
  std::error_code error;
  std::ignore = std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", fd_proxy), error);
  return error == std::errc::no_such_file_or_directory;
}

}  // namespace

std::optional<bool> ProxyJob::is_harmless() const {
  pollfd event{report_.number(), POLLIN};
  if (poll(&event, 1, 0) <= 0) return std::nullopt;
  char verdict = false;  // if the fd proxy has died
  std::ignore = read(report_.number(), &verdict, 1);
  return verdict;
}

void ProxyJob::wait_for_end() const {
  pollfd hang_up{report_.number(), 0};
  TEMP_FAILURE_RETRY(poll(&hang_up, 1, -1));
}

FdProxy& FdProxy::of_this_process() {
  static FdProxy fd_proxy;
  return fd_proxy;
}

Result<ProxyJob> FdProxy::inspect(int socket) { return begin_job(inspection, socket); }
Result<ProxyJob> FdProxy::empty(int socket) { return begin_job(emptying, socket); }

Status FdProxy::accept(int listener, int channel) {
  return send_on_job(acceptance, listener, channel);
}

Status FdProxy::start() {
  if (child_ != 0) waitpid(std::exchange(child_, 0), nullptr, WNOHANG);
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) {
    return fail_with_errno(Code::io, "cannot start the fd proxy");
  }
  connection_ = FileDescriptor(ends[0]);
  const FileDescriptor its(ends[1]);
  for (int option : {SO_SNDBUF, SO_SNDBUFFORCE}) {  // the second is only for root
    setsockopt(ends[0], SOL_SOCKET, option, &job_queue_bytes, sizeof job_queue_bytes);
  }

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, its.number(), STDIN_FILENO);
  for (int number : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&actions, number, "/dev/null", O_WRONLY, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  const char* words[] = {"atsfs-fd-proxy", "fd-proxy", nullptr};
  // This very program, even if an upgrade has replaced its file.
  const int error =
      posix_spawn(&child_, "/proc/self/exe", &actions, nullptr, const_cast<char**>(words), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return fail(Code::io, "cannot start the fd proxy: {}", std::strerror(error));
  return ok();
}

Status FdProxy::send_on_job(char kind, int socket, int report) {
  pollfd hang_up{connection_.number(), 0};
  if (!connection_ || poll(&hang_up, 1, 0) > 0 || has_been_killed(child_)) TRY(start());
  if (send_fd_message(connection_.number(), {&kind, 1}, {socket, report}, MSG_DONTWAIT))
    return ok();
  return fail_with_errno(Code::io, "cannot ask the fd proxy");
}

Result<ProxyJob> FdProxy::begin_job(char kind, int socket) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return fail_with_errno(Code::io, "cannot ask the fd proxy");
  FileDescriptor ours(ends[0]), its(ends[1]);
  TRY(send_on_job(kind, socket, its.number()));
  return ProxyJob(std::move(ours));
}

Status run_fd_proxy() {
  if (!is_unix_socket(STDIN_FILENO))
    return fail(Code::invalid, "only `atsfs mount` can start an fd proxy");
  Runners().work_until_dismissed();
  return ok();
}

bool is_eventfd(int descriptor) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), ignored) ==
         "anon_inode:[eventfd]";
}

bool is_memory_file(int descriptor) { return fcntl(descriptor, F_GET_SEALS) >= 0; }

bool is_unix_socket(int descriptor) {
  int domain = 0;
  socklen_t bytes = sizeof domain;
  return getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &bytes) == 0 && domain == AF_UNIX;
}

}  // namespace atsfs
