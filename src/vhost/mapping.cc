#include "vhost/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <vector>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

// The handler may take the lock, because no window is touched while that is held.
std::mutex mappings_mutex;
std::vector<Mapping*> mappings;
struct sigaction earlier_action;

}  // namespace

Result<std::unique_ptr<Mapping>> Mapping::map(const Descriptor& file, FileWindow window) {
  if (!file.is_memory()) {
    return fail(Code::unsupported,
                "guest memory must be on tmpfs or hugetlbfs; use memory-backend-memfd,share=on");
  }
  struct stat status;
  if (fstat(file.number(), &status) != 0)
    return fail_with_errno(Code::io, "cannot examine a memory file");
  uint64_t size = status.st_size;
  if (window.bytes == 0 || window.offset > size || window.bytes > size - window.offset) {
    return fail(Code::invalid, "a shared region lies outside its file");
  }

  uint64_t length = round_up(window.offset + window.bytes, status.st_blksize);
  void* start =
      mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file.number(), 0);
  if (start == MAP_FAILED) return fail_with_errno(Code::io, "cannot map a memory file");
  madvise(start, length, MADV_DONTDUMP);
  munlock(start, length);  // only our own memory must stay in RAM
  return std::unique_ptr<Mapping>(new Mapping({static_cast<uint8_t*>(start), length}, window));
}

Mapping::Mapping(std::span<uint8_t> whole, FileWindow window) : whole_(whole), window_(window) {
  ATSFS_ASSERT(window.offset + window.bytes <= whole.size());
  static std::once_flag installed;
  std::call_once(installed, [] {
    struct sigaction action = {};
    action.sa_sigaction = on_bus_error;
    action.sa_flags = SA_SIGINFO;
    if (guard("shrunk_memory_is_replaced")) sigaction(SIGBUS, &action, &earlier_action);
  });
  std::scoped_lock lock(mappings_mutex);
  mappings.push_back(this);
}

Mapping::~Mapping() {
  {
    std::scoped_lock lock(mappings_mutex);
    ATSFS_ASSERT(std::erase(mappings, this) == 1);
  }
  munmap(whole_.data(), whole_.size());
}

void Mapping::on_bus_error(int signal, siginfo_t* information, void*) {
  std::scoped_lock lock(mappings_mutex);
  for (Mapping* mapping : mappings) {
    std::span whole = mapping->whole_;
    if (uintptr_t(information->si_addr) - uintptr_t(whole.data()) >= whole.size()) continue;
    mapping->lost_ = true;
    if (mmap(whole.data(), whole.size(), PROT_READ | PROT_WRITE,
             MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED) {
      madvise(whole.data(), whole.size(), MADV_NOHUGEPAGE);
      return;
    }
  }
  sigaction(signal, &earlier_action, nullptr);  // not ours: let the access fault again
}

Result<Descriptor> make_memory_file(const char* name, uint64_t bytes) {
  Descriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.number(), bytes) != 0 ||
      fcntl(file.number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return fail_with_errno(Code::io, "cannot make a memory file");
  }
  return file;
}

}  // namespace atsfs::vhost
