#include "restart/mapped_memory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/hooks.h"
#include "claim/commit_note.h"

namespace atsfs {

Result<std::unique_ptr<MappedMemory>> MappedMemory::open(const std::filesystem::path& path,
                                                         Witnesses witnesses) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  constexpr uint64_t bytes = header_bytes + size;
  void* start = MAP_FAILED;
  if (file && fallocate(file.number(), 0, 0, bytes) == 0) {
    start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  }
  if (start == MAP_FAILED) return fail_with_errno(Code::io, "cannot use {}", path.native());
  std::unique_ptr<MappedMemory> memory(new MappedMemory(
      std::move(file), {static_cast<uint8_t*>(start), bytes}, std::move(witnesses)));
  memory->wipe_unless_latest(path);
  return memory;
}

void MappedMemory::tell_witnesses(uint64_t count) {
  store_in_order(*witnesses_.kept, count);
  if (witnesses_.spare) store_in_order(*witnesses_.spare, count);
}

void MappedMemory::wipe_unless_latest(const std::filesystem::path& path) {
  const uint64_t seen = *witnesses_.kept;
  const bool is_stale = changes() - seen > 1 && guard("older_run_directory_is_not_used");
  if (!is_stale) return tell_witnesses(changes());
  was_an_older_copy_ = changes() != 0;
  if (was_an_older_copy_) {
    spdlog::warn("{} may be an older copy, so no guest goes on", path.native());
  }
  tell_witnesses(seen + 2);  // beyond every copy, even the latest
  std::ranges::fill(bytes(), 0);
  store_in_order(changes(), seen + 2);
}

void MappedMemory::note_change() {
  store_in_order(changes(), changes() + 1);
  tell_witnesses(*witnesses_.kept + 1);
}

MappedMemory::~MappedMemory() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace atsfs
