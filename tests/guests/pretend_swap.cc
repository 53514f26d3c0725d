// For LD_PRELOAD into a daemon. The host seems to have swap, and guests' pages are forever being
// swapped out. Whoever touches one blocks in the kernel, for as long as $PRETEND_SWAP/hung exists.
// Each touch adds a line to $PRETEND_SWAP/touches, which says whose it was.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr uint64_t page_bytes = 4096;

std::mutex mutex;
auto& mappings = *new std::map<void*, size_t>;

void require(bool holds, const char* what) {
  if (!holds) perror(what), abort();
}

void swap_in(int faults, const uffd_msg& fault) {
  const uffdio_range page{fault.arg.pagefault.address & -page_bytes, page_bytes};
  uffdio_continue present{.range = page};
  if (ioctl(faults, UFFDIO_CONTINUE, &present) != 0) ioctl(faults, UFFDIO_WAKE, &page);
}

void serve(int faults) {
  const std::filesystem::path directory = getenv("PRETEND_SWAP");
  std::ofstream touches(directory / "touches", std::ios::app);
  for (auto next_sweep = std::chrono::steady_clock::now();;) {
    if (std::chrono::steady_clock::now() >= next_sweep) {
      std::scoped_lock lock(mutex);
      for (auto [start, bytes] : mappings) madvise(start, bytes, MADV_DONTNEED);
      next_sweep = std::chrono::steady_clock::now() + 5ms;
    }
    pollfd event{faults, POLLIN};
    uffd_msg fault;
    if (poll(&event, 1, 5) != 1 || read(faults, &fault, sizeof fault) != sizeof fault) continue;
    const bool is_core = pid_t(fault.arg.pagefault.feat.ptid) == getpid() &&
                         std::string_view(program_invocation_name) != "atsfs-ring-proxy";
    touches << (is_core ? "core" : "other") << std::endl;
    while (exists(directory / "hung")) std::this_thread::sleep_for(5ms);
    swap_in(faults, fault);
  }
}

int open_faults() {
  const int faults = int(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_MINOR_SHMEM | UFFD_FEATURE_THREAD_ID};
  require(faults >= 0 && ioctl(faults, UFFDIO_API, &api) == 0, "userfaultfd");
  std::thread(serve, faults).detach();
  return faults;
}

bool is_guest_memory(int file) {
  std::error_code ignored;
  const std::string name =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  return name.contains("memory-backend") || name.contains("vhost-log") || name.contains("inflight");
}

}  // namespace

extern "C" int sysinfo(struct sysinfo* host) noexcept {
  const int outcome = int(syscall(SYS_sysinfo, host));
  host->totalswap = host->totalram;
  return outcome;
}

extern "C" void* mmap(void* at, size_t bytes, int access, int flags, int file,
                      off_t offset) noexcept {
  auto* start = reinterpret_cast<void*>(syscall(SYS_mmap, at, bytes, access, flags, file, offset));
  if (start == MAP_FAILED || file < 0 || !is_guest_memory(file)) return start;
  static const int faults = open_faults();
  uffdio_register range{.range = {uintptr_t(start), bytes}, .mode = UFFDIO_REGISTER_MODE_MINOR};
  require(ioctl(faults, UFFDIO_REGISTER, &range) == 0, "watching a guest's memory");
  std::scoped_lock lock(mutex);
  mappings[start] = bytes;
  return start;
}

// A mapping may go in steps, from either end.
extern "C" int munmap(void* start, size_t bytes) noexcept {
  std::scoped_lock lock(mutex);
  std::erase_if(mappings, [&](const auto& mapping) {
    return uintptr_t(start) - uintptr_t(mapping.first) < mapping.second;
  });
  return int(syscall(SYS_munmap, start, bytes));
}
