#include "serve/fuse/caller.h"

#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <memory>
#include <set>
#include <thread>

#include "base/file_descriptor.h"

namespace atsfs::fuse {
namespace {

constexpr Duration longest_search = 5s, poll_interval = 100us;
constexpr size_t max_searches = 128, max_batch = 1024;
constexpr int max_searches_per_user = 32;
constexpr uint64_t append_flag = 0x10, no_append_flag = 0x20;  // RWF_, which older headers lack

struct SystemCall {
  long number = -1;
  std::array<uint64_t, 6> arguments{};
  uint64_t stack = 0, instruction = 0;
};

// A caller that has just sent its request may not have gone to sleep yet.
std::optional<SystemCall> read_system_call(pid_t thread) {
  const auto deadline = std::chrono::steady_clock::now() + longest_search;
  do {
    std::ifstream file(fmt::format("/proc/{}/syscall", thread));
    if (file.peek() == EOF) return std::nullopt;
    if (file.peek() != 'r') {  // "running"
      SystemCall call;
      file >> call.number >> std::hex;
      for (uint64_t& argument : call.arguments) file >> argument;
      return file >> call.stack >> call.instruction ? call : SystemCall{};
    }
    std::this_thread::sleep_for(poll_interval);
  } while (std::chrono::steady_clock::now() < deadline);
  return SystemCall{};  // it is not waiting for us
}

bool is_descriptor_of(pid_t thread, uint64_t descriptor, uint64_t inode) {
  std::ifstream file(fmt::format("/proc/{}/fdinfo/{}", thread, int(descriptor)));
  const std::string wanted = fmt::format("ino:\t{}", inode);
  for (std::string line; std::getline(file, line);) {
    if (line == wanted) return true;
  }
  return false;
}

Call kind_of_write(uint64_t flags) {
  if (flags & append_flag) return Call::append;
  return flags & no_append_flag ? Call::no_append : Call::write;
}

bool read_memory(pid_t thread, uint64_t address, void* into, size_t size) {
  const iovec ours{into, size};
  const iovec theirs{reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr)
  return process_vm_readv(thread, &ours, 1, &theirs, 1, 0) == ssize_t(size);
}

// A write at the kernel's size extends the file, and io_submit waits for such a one.
Call read_batch(pid_t thread, uint64_t address, uint64_t count, uint64_t inode) {
  if (count > max_batch) return Call::asynchronous;
  std::vector<uint64_t> batch(count);
  if (!read_memory(thread, address, batch.data(), count * sizeof address))
    return Call::asynchronous;
  std::set<Call> kinds;
  for (uint64_t place : batch) {
    iocb request;
    if (!read_memory(thread, place, &request, sizeof request)) return Call::asynchronous;
    const bool writes =
        request.aio_lio_opcode == IOCB_CMD_PWRITE || request.aio_lio_opcode == IOCB_CMD_PWRITEV;
    const Call kind = kind_of_write(request.aio_rw_flags);
    if (writes && !kinds.contains(kind) && is_descriptor_of(thread, request.aio_fildes, inode)) {
      kinds.insert(kind);
    }
  }
  return kinds.size() == 1 ? *kinds.begin() : Call::asynchronous;
}

// /proc does not say that a call is a 32-bit one. But as 64-bit calls, these numbers neither write
// nor truncate.
long to_native(long number) {
#ifdef __x86_64__
  constexpr std::pair<long, long> from_i386[] = {
      {4, SYS_write},      {146, SYS_writev},   {181, SYS_pwrite64}, {334, SYS_pwritev},
      {379, SYS_pwritev2}, {93, SYS_ftruncate}, {194, SYS_ftruncate}};
  for (auto [theirs, ours] : from_i386) {
    if (number == theirs) return ours;
  }
#endif
  return number;
}

// A process without a ring, of AIO or of io_uring, waits for each of its writes.
bool may_have_a_ring(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{}/maps", thread));
  for (std::string line; std::getline(file, line);) {
    if (line.ends_with("/[aio] (deleted)") || line.ends_with(":[io_uring]")) return true;
  }
  return !file.eof();
}

Call read_call(pid_t thread, uint64_t inode, bool may_have_gone_on) {
  // Whatever it is doing now, that may be a later call with other flags.
  if (may_have_gone_on && may_have_a_ring(thread)) return Call::asynchronous;
  const std::optional<SystemCall> call = read_system_call(thread);
  if (!call) return Call::hidden;
  // A worker of io_uring has never been in user space, and shows the call that happened to make it.
  if (call->instruction == 0) return Call::asynchronous;
  const auto& arguments = call->arguments;
  auto on = [&](size_t argument, Call kind) {
    return is_descriptor_of(thread, arguments[argument], inode) ? kind : Call::asynchronous;
  };
  switch (to_native(call->number)) {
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
      return on(0, kind_of_write(arguments[5]));
    case SYS_io_submit:
      return read_batch(thread, arguments[2], arguments[1], inode);
    case SYS_ftruncate:
      return on(0, Call::truncate);
    default:
      return Call::asynchronous;
  }
}

struct Search {
  uid_t user;
  std::atomic<std::optional<Call>> found;
};

// A caller can keep a search waiting for ever, so one user must not be able to use them all up.
std::shared_ptr<Search> begin_search(pid_t thread, uid_t user, uint64_t inode,
                                     bool may_have_gone_on) try {
  thread_local std::vector<std::shared_ptr<Search>> searches;
  std::erase_if(searches, [](const auto& search) { return search->found.load().has_value(); });
  if (searches.size() >= max_searches ||
      std::ranges::count(searches, user, &Search::user) >= max_searches_per_user) {
    return nullptr;
  }
  auto search = std::make_shared<Search>(user);
  std::thread([=] { search->found = read_call(thread, inode, may_have_gone_on); }).detach();
  return searches.emplace_back(search);
} catch (const std::system_error&) {
  return nullptr;  // the machine has no thread to spare
}

}  // namespace

// Unlike the files that find_call() reads, this one waits for nothing that the thread holds.
pid_t process_of(pid_t thread) {
  constexpr std::string_view field = "Tgid:";
  std::ifstream file(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(field)) return pid_t(std::strtol(&line[field.size()], nullptr, 10));
  }
  return 0;
}

// Reading /proc waits for a caller's exec, and reading its memory for its pages. Either may be
// waiting for us. So a thread reads them, and nobody waits for that thread.
Task<Call> find_call(Runtime& runtime, pid_t thread, uid_t user, uint64_t inode,
                     bool may_have_gone_on) {
  const std::shared_ptr<Search> search = begin_search(thread, user, inode, may_have_gone_on);
  if (!search) co_return Call::hidden;
  const Instant deadline = runtime.now() + longest_search;
  while (!search->found.load() && runtime.now() < deadline) co_await runtime.sleep(poll_interval);
  co_return search->found.load().value_or(Call::hidden);
}

bool kernel_has_no_append_flag() {
  static const bool has_it = [] {
    const FileDescriptor file(memfd_create("probe", MFD_CLOEXEC));
    char byte = 0;
    const iovec memory{&byte, 1};
    return pwritev2(file.number(), &memory, 1, 0, no_append_flag) == 1 || errno != EOPNOTSUPP;
  }();
  return has_it;
}

}  // namespace atsfs::fuse
