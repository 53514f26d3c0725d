#include "machine/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/file_descriptor.h"
#include "machine/child_call.h"

namespace atsfs {
namespace {

// It fails for a thread that is not its process's first.
FileDescriptor open_pidfd(pid_t id) { return FileDescriptor(int(syscall(SYS_pidfd_open, id, 0))); }

// No two processes have the same until the machine reboots. 0 before Linux 6.9.
uint64_t number_of(const FileDescriptor& pidfd) {
  constexpr long pidfs = 0x5049'4446;
  struct statfs filesystem;
  struct stat status;
  const bool has_one = fstatfs(pidfd.number(), &filesystem) == 0 && filesystem.f_type == pidfs &&
                       fstat(pidfd.number(), &status) == 0;
  return has_one ? status.st_ino : 0;
}

uint64_t start_time_in(const std::string& line) {
  constexpr int start_time_field = 22, first_field_after_name = 3;
  std::string skipped;
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int field = first_field_after_name; field < start_time_field; ++field) fields >> skipped;
  uint64_t ticks = 0;
  fields >> ticks;
  return ticks;
}

uint64_t start_time(pid_t id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", id)), line, '\0');
  return start_time_in(line);
}

// For a thread of its own.
uint64_t start_time_by_a_child(pid_t id) {
  if (!isolate_this_thread()) return start_time(id);
  const FileDescriptor file(open(fmt::format("/proc/{}/stat", id).c_str(), O_RDONLY));
  std::string line(1024, '\0');
  call_in_a_child([&] { std::ignore = read(file.number(), line.data(), line.size()); });
  return start_time_in(line);
}

pid_t first_thread_beside(pid_t thread) {
  std::error_code error;
  const std::filesystem::directory_iterator first(fmt::format("/proc/{}/task", thread), error);
  if (first == std::filesystem::directory_iterator()) return 0;
  return pid_t(std::strtol(first->path().filename().c_str(), nullptr, 10));
}

}  // namespace

ucred peer_credentials(int socket) {
  ucred peer{.uid = uid_t(-1), .gid = gid_t(-1)};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

Process process_of(pid_t thread) {
  pid_t id = thread;
  FileDescriptor pidfd = open_pidfd(id);
  if (!pidfd) pidfd = open_pidfd(id = first_thread_beside(thread));
  if (!pidfd) return {};
  const uint64_t number = number_of(pidfd);
  return {id, number != 0 ? number : start_time(id)};
}

std::future<Process> ask_about(pid_t id) {
  std::promise<Process> answer;
  std::future<Process> future = answer.get_future();
  const FileDescriptor pidfd = open_pidfd(id);
  if (!pidfd) {
    answer.set_value({});
  } else if (const uint64_t number = number_of(pidfd)) {
    answer.set_value({id, number});
  } else {
    std::thread([id, answer = std::move(answer)]() mutable {
      answer.set_value({id, start_time_by_a_child(id)});
    }).detach();
  }
  return future;
}

bool is_alive(Process process) {
  if (process.id == 0) return true;
  const FileDescriptor pidfd = open_pidfd(process.id);
  // The last two mean that its id is now a thread's. Any other failure is ours.
  if (!pidfd) return errno != ESRCH && errno != EINVAL && errno != ENOENT;
  const uint64_t number = number_of(pidfd);
  pollfd has_ended{pidfd.number(), POLLIN};
  return (number == 0 || number == process.birth) && poll(&has_ended, 1, 0) <= 0;
}

static std::string name_of(Process process) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", process.id)), name);
  return name;
}

bool is_qemu(Process process) {
  const std::string name = name_of(process);
  return name.starts_with("qemu") || name == "kvm";
}

bool is_qemu_img(Process process) { return name_of(process) == "qemu-img"; }

Status end_process(Process process) {
  // First, so that the signal cannot reach a later process with the same id.
  const FileDescriptor pidfd = open_pidfd(process.id);
  if (!pidfd && errno == ESRCH) return ok();
  if (!pidfd || process_of(process.id) != process) {
    return fail(Code::not_found, "process {} is not the guest here; run this beside the daemon",
                process.id);
  }
  if (syscall(SYS_pidfd_send_signal, pidfd.number(), SIGKILL, nullptr, 0) == 0 || errno == ESRCH) {
    return ok();
  }
  return fail_with_errno(Code::denied, "cannot end process {}", process.id);
}

}  // namespace atsfs
