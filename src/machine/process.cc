#include "machine/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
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

// Of a line of /proc/PID/stat, whose second field may hold anything. 0 if there is none.
uint64_t field_of(std::string_view line, int wanted) {
  size_t before = line.rfind(')');
  for (int field = 2; field < wanted && before != line.npos; ++field) {
    before = line.find(' ', before + 1);
  }
  uint64_t value = 0;
  if (before != line.npos)
    std::from_chars(line.data() + before + 1, line.data() + line.size(), value);
  return value;
}

uint64_t start_time_in(std::string_view line) { return field_of(line, 22); }

// It allocates nothing, so a child may call it.
uint64_t start_time(pid_t id) {
  std::array<char, 32> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/{}/stat", id);
  const FileDescriptor file(open(path.data(), O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> line{};
  return read(file.number(), line.data(), line.size() - 1) > 0 ? start_time_in(line.data()) : 0;
}

Process process_behind(const FileDescriptor& pidfd, pid_t id) {
  if (!pidfd) return {};
  const uint64_t number = number_of(pidfd);
  return {id, number != 0 ? number : start_time(id)};
}

// For a thread of its own.
uint64_t start_time_by_a_child(pid_t id) {
  if (!isolate_this_thread()) return start_time(id);
  const FileDescriptor file(open(fmt::format("/proc/{}/stat", id).c_str(), O_RDONLY));
  std::string line(1024, '\0');
  call_in_a_child([&] { return read(file.number(), line.data(), line.size()) < 0; });
  return start_time_in(line);
}

pid_t first_thread_beside(pid_t thread) {
  std::error_code error;
  const std::filesystem::directory_iterator first(fmt::format("/proc/{}/task", thread), error);
  if (first == std::filesystem::directory_iterator()) return 0;
  return pid_t(std::strtol(first->path().filename().c_str(), nullptr, 10));
}

std::vector<Privileges::Ids> mapped_ids(pid_t thread, std::string_view map) {
  std::vector<Privileges::Ids> ranges;
  std::ifstream file(fmt::format("/proc/{}/{}", thread, map));
  for (uint64_t inside, first, count; file >> inside >> first >> count;) {
    ranges.push_back({first, count});
  }
  return ranges;
}

}  // namespace

ucred peer_credentials(int socket) {
  ucred peer{.uid = uid_t(-1), .gid = gid_t(-1)};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

bool has_peer_ended(int socket) {
  constexpr int peers_pidfd = 77;  // SO_PEERPIDFD
  int number = -1;
  socklen_t size = sizeof number;
  if (getsockopt(socket, SOL_SOCKET, peers_pidfd, &number, &size) != 0)
    return errno == ESRCH || errno == EINVAL;
  const FileDescriptor pidfd(number);
  pollfd has_ended{number, POLLIN};
  return poll(&has_ended, 1, 0) > 0;
}

Process peer_process(int socket) {
  const pid_t id = peer_credentials(socket).pid;
  const Process peer = process_behind(open_pidfd(id), id);
  return has_peer_ended(socket) ? Process() : peer;
}

Process process_of(pid_t thread) {
  pid_t id = thread;
  FileDescriptor pidfd = open_pidfd(id);
  if (!pidfd) pidfd = open_pidfd(id = first_thread_beside(thread));
  return process_behind(pidfd, id);
}

Privileges privileges_of(pid_t thread, uid_t user) {
  if (thread == 0) return {.is_hidden = true};
  Privileges found{.groups = std::vector<uint32_t>()};
  std::optional<uid_t> acts_as;
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    std::istringstream words(line);
    std::string key;
    words >> key;
    if (key == "CapEff:") words >> std::hex >> found.capabilities;
    for (uint32_t id; key == "Groups:" && words >> id;) found.groups->push_back(id);
    for (uint32_t id; key == "Uid:" && words >> id;) acts_as = id;  // the last is for files
  }
  if (acts_as.value_or(0) == 0 && user != 0) return {};
  if (acts_as != user) found.capabilities = 0;
  if (found.capabilities == 0) return found;
  found.mapped_users = mapped_ids(thread, "uid_map");
  found.mapped_groups = mapped_ids(thread, "gid_map");
  return found;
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

Task<bool> is_ending(Runtime& runtime, Process process) {
  if (process.id == 0) co_return false;
  if (!is_alive(process)) co_return true;
  const std::function<int()> look = [path = fmt::format("/proc/{}/stat", process.id)] {
    constexpr int flags_field = 9, signals_field = 31;
    constexpr uint64_t exiting = 4;
    char line[1024] = {};
    const FileDescriptor file(open(path.c_str(), O_RDONLY));
    std::ignore = read(file.number(), line, sizeof line - 1);
    return field_of(line, flags_field) & exiting ||
           field_of(line, signals_field) >> (SIGKILL - 1) & 1;
  };
  co_return co_await ask_a_child(runtime, 1s, look) == 1;
}

std::string name_of(Process process) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", process.id)), name);
  return name;
}

bool is_qemu(Process process) {
  const std::string name = name_of(process);
  return name.starts_with("qemu") || name == "kvm";
}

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
