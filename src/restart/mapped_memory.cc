#include "restart/mapped_memory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/hooks.h"
#include "base/units.h"
#include "claim/commit_note.h"

namespace atsfs {

Result<std::unique_ptr<MappedMemory>> MappedMemory::open(const std::filesystem::path& path,
                                                         uint64_t bytes, Witnesses witnesses) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  // An earlier version's may be larger, and what it has left there is laid out by that size.
  bytes = std::max<off_t>(off_t(header_bytes + bytes), lseek(file.number(), 0, SEEK_END));
  void* start = MAP_FAILED;
  if (file && ftruncate(file.number(), off_t(bytes)) == 0 &&
      fallocate(file.number(), 0, 0, header_bytes + always_backed_bytes) == 0) {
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
  if (changes() != 0) {
    spdlog::warn("{} may be an older copy, so its writes are not sent again and no guest goes on",
                 path.native());
  }
  tell_witnesses(seen + 2);  // beyond every copy, even the latest
  std::ranges::fill(bytes().first(always_backed_bytes), 0);
  shrink();
  store_in_order(changes(), seen + 2);
}

void MappedMemory::note_change() {
  store_in_order(changes(), changes() + 1);
  tell_witnesses(*witnesses_.kept + 1);
}

MappedMemory::~MappedMemory() { munmap(mapping_.data(), mapping_.size()); }

// On a full filesystem, touching a hole would be a SIGBUS.
bool MappedMemory::back(uint64_t end) {
  if (end <= backed_) return true;
  end = std::min(round_up(end, 256 * KiB), bytes().size());
  if (fallocate(file_.number(), 0, off_t(header_bytes + backed_), off_t(end - backed_)) != 0)
    return false;
  backed_ = end;
  return true;
}

void MappedMemory::shrink() {
  backed_ = always_backed_bytes;
  std::ignore = fallocate(file_.number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                          off_t(header_bytes + backed_), off_t(bytes().size() - backed_));
}

}  // namespace atsfs
