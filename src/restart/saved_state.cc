#include "restart/saved_state.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;

// In the run directory.
constexpr const char* unflushed_file = "unflushed";
const char* directory_of(RecordKind kind) {
  return kind == RecordKind::exports ? "exports" : "guests";
}

bool must_drop_files(const HostLock& lock) {
  return lock.saved_version() != saved_state_version &&
         guard("state_of_another_version_is_dropped");
}

}  // namespace

Status check_saved_state_version(uint64_t version, const std::filesystem::path& mountpoint) {
  if (version == saved_state_version) return ok();
  return fail(Code::unsupported,
              "the open files of {0} are saved in version {1}, and this atsfs reads only version "
              "{2}. To change to it, move this host's guests away, unmount {0} and mount it again",
              mountpoint.string(), version, saved_state_version);
}

Result<std::unique_ptr<SavedState>> SavedState::open(EventLoop& loop, const fs::path& run_directory,
                                                     HostLock& lock, StoredFds inherited,
                                                     uint64_t unflushed_bytes) {
  std::unique_ptr<SavedState> state(new SavedState(loop, run_directory, std::move(inherited)));
  TRY(state->drop_files_of_another_version(lock));
  ASSIGN(std::shared_ptr<uint64_t> witness, lock.attach_witness());
  ASSIGN(state->unflushed_writes_,
         MappedMemory::open(run_directory / unflushed_file, unflushed_bytes, std::move(witness)));
  return state;
}

RecordFiles SavedState::records(RecordKind kind) const {
  return RecordFiles(run_directory_ / directory_of(kind), unflushed_writes_);
}

void SavedState::end_restoring() { descriptors_.withdraw_unclaimed(FdProxy::of_this_process()); }

Status SavedState::drop_files_of_another_version(HostLock& lock) const {
  if (!must_drop_files(lock)) return ok();
  if (!records(RecordKind::exports).names().empty()) {
    spdlog::warn("another version of atsfs had exports here. Export those images again");
  }
  for (const char* name : {directory_of(RecordKind::exports), unflushed_file}) {
    const fs::path path = run_directory_ / name;
    std::error_code error;
    fs::remove_all(path, error);
    if (error) return fail(Code::io, "cannot remove {}: {}", path.string(), error.message());
  }
  return lock.set_saved_version(saved_state_version);  // last, in case we are killed
}

}  // namespace atsfs
