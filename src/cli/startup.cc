#include "cli/startup.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "base/file_descriptor.h"

namespace atsfs::cli {
namespace {

// The protocol of sd_notify(3). Its library, with what that links, would be 3 MiB of locked memory.
void notify_systemd(std::string_view news) {
  const char* const variable = getenv("NOTIFY_SOCKET");
  const std::string_view path = variable ? variable : "";
  if (path.empty()) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = path.copy(address.sun_path, sizeof address.sun_path);
  if (path.front() == '@') address.sun_path[0] = 0;  // an abstract name
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (sendto(sender.number(), news.data(), news.size(), 0, reinterpret_cast<sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + length) < 0) {
    spdlog::warn("cannot notify systemd at {}: {}", path, std::strerror(errno));
  }
}

}  // namespace

void announce_wait(const std::string& why) {
  spdlog::warn("{}", why);
  notify_systemd("STATUS=" + why);
}

Result<std::optional<int>> Startup::go_into_background() {
  int ends[2];
  pid_t child = pipe2(ends, O_CLOEXEC) == 0 ? fork() : -1;
  if (child < 0) return fail_with_errno(Code::io, "cannot start the daemon");
  if (child == 0) {
    close(ends[0]);
    pipe_to_parent_ = ends[1];
    setsid();
    spdlog::set_level(spdlog::level::warn);  // like any mount, it is quiet when all is well
    return std::nullopt;
  }
  close(ends[1]);
  char ready = 0;
  if (read(ends[0], &ready, 1) == 1) return 0;
  // It has failed and said why, or has become another program.
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0 ? 0 : 1;
}

void Startup::announce_ready(DaemonLog& log) {
  notify_systemd("READY=1");
  notify_systemd("STATUS=");
  if (pipe_to_parent_ < 0) return;
  log.switch_to_syslog();
  spdlog::set_level(spdlog::level::info);
  int nowhere = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere, standard);
  close(nowhere);
  if (chdir("/") != 0 || write(pipe_to_parent_, "", 1) != 1) {
    spdlog::warn("cannot detach from the caller: {}", std::strerror(errno));
  }
  close(pipe_to_parent_);
}

}  // namespace atsfs::cli
