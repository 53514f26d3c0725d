#include "machine/programs.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <thread>

#include "machine/child_call.h"

namespace atsfs {
namespace {

constexpr Duration patience = 5s;
constexpr size_t max_looks = 256, max_looks_of_a_user = 16, max_others = 1024;

std::string_view name_in(std::string_view path) {
  constexpr std::string_view replaced = " (deleted)";  // by an upgrade of its package
  if (path.ends_with(replaced)) path.remove_suffix(replaced.size());
  return path.substr(path.rfind('/') + 1);
}

Program program_at(std::string_view path) {
  const std::string_view name = name_in(path);
  if (name.starts_with("qemu-system-") || name == "qemu-kvm" || name == "kvm")
    return Program::guest;
  if (name == "qemu-img") return Program::qemu_img;
  const bool is_a_tool = name == "qemu-io" || name == "qemu-nbd" || name == "qemu-storage-daemon";
  return is_a_tool ? Program::qemu_tool : Program::other;
}

// This and the next are for a child, and allocate nothing.
Program guest_started_by(const char* command_line) {
  const FileDescriptor file(open(command_line, O_RDONLY));
  char bytes[4096], word[16];
  size_t length = 0, words = 0;
  ssize_t count = 0;
  while ((count = read(file.number(), bytes, sizeof bytes)) > 0) {
    for (char byte : std::string_view(bytes, count)) {
      if (byte != '\0') {
        if (length < sizeof word) word[length++] = byte;
        continue;
      }
      std::string_view whole(word, std::exchange(length, 0));
      if (whole.starts_with("--")) whole.remove_prefix(1);
      if (whole == "-incoming" || whole == "-loadstate") return Program::incoming_guest;
      ++words;
    }
  }
  return count == 0 && words > 0 ? Program::guest : Program::unknown;
}

Program program_of(const char* executable, const char* command_line) {
  char path[PATH_MAX];
  const ssize_t length = readlink(executable, path, sizeof path);
  if (length <= 0) return Program::unknown;
  const Program program = program_at({path, size_t(length)});
  return program == Program::guest ? guest_started_by(command_line) : program;
}

}  // namespace

struct Programs::Look {
  const uid_t user;
  std::atomic<int> answer = -1;

  bool has_ended() const { return answer >= 0; }
};

bool Programs::has_room_for(uid_t user) {
  looks_.remove_if(std::mem_fn(&Look::has_ended));
  const size_t its_own = std::ranges::count(looks_, user, &Look::user);
  return looks_.size() < max_looks && its_own < max_looks_of_a_user;
}

Task<Program> Programs::identify(Process process, pid_t thread, uid_t user) {
  if (process.id == 0) co_return Program::unknown;
  const std::string name = name_of(process);
  if (const auto known = others_.find(process); known != others_.end() && known->second == name)
    co_return Program::other;

  const Program program = co_await look_at(thread, user, Evidence::executable);
  // A script of such a name may go on to exec the real one.
  if (program == Program::other && !is_qemu(process)) {
    if (others_.size() == max_others) others_.clear();
    others_[process] = name;
  }
  co_return program;
}

Task<Program> Programs::as_a_guest(Process process, pid_t thread, uid_t user) {
  if (process.id == 0) co_return Program::unknown;
  const std::string name = name_of(process);
  if (const auto known = booting_.find(process); known != booting_.end() && known->second == name)
    co_return Program::guest;
  const Program program = co_await look_at(thread, user, Evidence::command_line_alone);
  if (booting_.size() == max_others) booting_.clear();
  if (program == Program::guest && !is_qemu(process)) booting_[process] = name;
  co_return program;
}

Task<Program> Programs::look_at(pid_t thread, uid_t user, Evidence evidence) {
  const Instant deadline = runtime_.now() + patience;
  while (!has_room_for(user)) {
    if (runtime_.now() >= deadline) co_return Program::unknown;
    co_await runtime_.sleep(5ms);
  }
  const std::shared_ptr<Look> look = looks_.emplace_back(std::make_shared<Look>(user));
  std::thread([look, evidence, executable = fmt::format("/proc/{}/exe", thread),
               command_line = fmt::format("/proc/{}/cmdline", thread)] {
    isolate_this_thread();
    look->answer = call_in_a_child([&] {
      return int(evidence == Evidence::executable
                     ? program_of(executable.c_str(), command_line.c_str())
                     : guest_started_by(command_line.c_str()));
    });
  }).detach();
  for (Duration rest = 200us; !look->has_ended(); rest = std::min<Duration>(2 * rest, 5ms)) {
    if (runtime_.now() >= deadline) co_return Program::unknown;
    co_await runtime_.sleep(rest);
  }
  if (look->answer > int(Program::incoming_guest)) co_return Program::unknown;  // it was killed
  co_return Program(look->answer.load());
}

}  // namespace atsfs
