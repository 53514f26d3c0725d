#include "serve/fuse/caller.h"

#include <fmt/core.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <fstream>
#include <memory>
#include <thread>

namespace atsfs::fuse {
namespace {

constexpr Duration longest_search = 1s, poll_interval = 100us;
constexpr int max_searches = 32;
constexpr uint64_t append_flag = 0x10, no_append_flag = 0x20;  // RWF_, which older headers lack

struct SystemCall {
  long number = -1;
  std::array<uint64_t, 6> arguments{};
  uint64_t stack = 0, instruction = 0;
};

// A caller that has just sent its request may not have gone to sleep yet.
SystemCall read_system_call(pid_t thread) {
  const auto deadline = std::chrono::steady_clock::now() + longest_search / 10;
  do {
    std::ifstream file(fmt::format("/proc/{}/syscall", thread));
    if (file.peek() != 'r') {  // "running"
      SystemCall call;
      file >> call.number >> std::hex;
      for (uint64_t& argument : call.arguments) file >> argument;
      return file >> call.stack >> call.instruction ? call : SystemCall{};
    }
    std::this_thread::sleep_for(poll_interval);
  } while (std::chrono::steady_clock::now() < deadline);
  return {};
}

bool is_descriptor_of(pid_t thread, uint64_t descriptor, uint64_t inode) {
  std::ifstream file(fmt::format("/proc/{}/fdinfo/{}", thread, int(descriptor)));
  const std::string wanted = fmt::format("ino:\t{}", inode);
  for (std::string line; std::getline(file, line);) {
    if (line == wanted) return true;
  }
  return false;
}

Call read_call(pid_t thread, uint64_t inode) {
  const SystemCall call = read_system_call(thread);
  // A worker of io_uring has never been in user space, and shows the call that happened to make it.
  if (call.instruction == 0) return Call::unknown;
  auto on = [&](size_t argument, Call kind) {
    return is_descriptor_of(thread, call.arguments[argument], inode) ? kind : Call::unknown;
  };
  switch (call.number) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_sendfile:
      return on(0, Call::write);
    case SYS_splice:
    case SYS_copy_file_range:
      return on(2, Call::write);
    case SYS_pwritev2:
      if (call.arguments[5] & append_flag) return on(0, Call::append);
      return on(0, call.arguments[5] & no_append_flag ? Call::no_append : Call::write);
    case SYS_ftruncate:
      return on(0, Call::truncate);
    default:
      return Call::unknown;
  }
}

}  // namespace

// Reading /proc waits for a caller's exec, which may be waiting for us. So a thread reads it, and
// nobody waits for that thread.
Task<Call> find_call(Runtime& runtime, pid_t thread, uint64_t inode) {
  static std::atomic<int> searches = 0;
  if (searches >= max_searches) co_return Call::unknown;
  ++searches;
  auto found = std::make_shared<std::atomic<std::optional<Call>>>();
  std::thread([=] {
    *found = read_call(thread, inode);
    --searches;
  }).detach();

  const Instant deadline = runtime.now() + longest_search;
  while (!found->load() && runtime.now() < deadline) co_await runtime.sleep(poll_interval);
  co_return found->load().value_or(Call::unknown);
}

}  // namespace atsfs::fuse
