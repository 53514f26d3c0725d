#include "machine/system_calls.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <vector>

#include "machine/child_call.h"

namespace atsfs {
namespace {

constexpr Duration patience = 10s;
constexpr int max_looks = 1000;  // a millisecond apart, at a thread that has yet to fall asleep

// As /proc shows it: the number, six arguments, the stack and the instruction.
using Call = std::array<uint64_t, 9>;

// All zeros if it cannot be told.
Call read_call(const char* path) {
  char line[256] = "running";
  for (int look = 0; look < max_looks && line[0] == 'r'; ++look) {
    if (look > 0) usleep(1000);
    const FileDescriptor file(open(path, O_RDONLY));
    line[std::max<ssize_t>(read(file.number(), line, sizeof line - 1), 0)] = 0;
  }
  Call call{};
  char* next = line;
  for (uint64_t& field : call) field = std::strtoull(next, &next, 0);
  return call;
}

// A thread of io_uring shows the call in which it was made, but no instruction.
Task<bool> is_in(Runtime& runtime, pid_t thread, std::vector<uint64_t> numbers, size_t argument,
                 std::optional<uint64_t> value) {
  const std::function<int()> look = [=, path = fmt::format("/proc/{}/syscall", thread)] {
    const Call call = read_call(path.c_str());
    return std::ranges::count(numbers, call[0]) > 0 && (!value || call[1 + argument] == value) &&
           call.back() != 0;
  };
  co_return co_await ask_a_child(runtime, patience, look) == 1;
}

}  // namespace

Task<bool> is_in_ftruncate(Runtime& runtime, pid_t thread, uint64_t size) {
  return is_in(runtime, thread, {SYS_ftruncate}, 1, size);
}

Task<bool> is_in_pwrite(Runtime& runtime, pid_t thread, uint64_t offset) {
  return is_in(runtime, thread, {SYS_pwrite64, SYS_pwritev, SYS_pwritev2}, 3, offset);
}

Task<bool> is_in_synchronous_write(Runtime& runtime, pid_t thread) {
  return is_in(runtime, thread,
               {SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_sendfile,
                SYS_splice, SYS_copy_file_range},
               0, std::nullopt);
}

}  // namespace atsfs
