#include "restart/saved_state.h"

#include <spdlog/spdlog.h>
#include <sys/random.h>

#include "base/hooks.h"
#include "restart/memory_file.h"
#include "restart/spare_witness.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;

// In the run directory. Up to version 9 this file also held writes that no flush had covered.
constexpr const char* restart_record_file = "unflushed";
const char* directory_of(RecordKind kind) {
  if (kind == RecordKind::vouchers) return "vouchers";
  if (kind == RecordKind::links) return "links";
  if (kind == RecordKind::unexported_guests) return "unexported";
  if (kind == RecordKind::forced_off_guests) return "forced-off";
  return kind == RecordKind::exports ? "exports" : "guests";
}

bool must_drop_files(const HostLock& lock) {
  return !can_read_saved_state(lock.saved_version()) &&
         guard("state_of_another_version_is_dropped");
}

// Front ends own their descriptors by a hash.
constexpr StoredFdId witness_id{0, 1};

// The spare can be removed, or be out of our namespace, so it has a say only with no keeper.
Result<MappedMemory::Witnesses> find_witnesses(HostLock& lock, FdStore& keeper) {
  const Result<std::shared_ptr<uint64_t>> spare = attach_spare_witness(lock);
  if (!spare) spdlog::warn("{}; guests outlast only a restart", spare.error().message);
  const auto closer = std::make_shared<BackgroundCloser>();
  std::shared_ptr<MemoryFile> file =
      MemoryFile::inherit(keeper.claim(witness_id, closer), sizeof(uint64_t)).value_or(nullptr);
  if (!file || !guard("keeper_holds_the_witness")) {
    ASSIGN(file, MemoryFile::create("atsfs-witness", sizeof(uint64_t)));
    uint64_t& word = file->memory().as<uint64_t>();
    ATSFS_ASSERT(getrandom(&word, sizeof word, 0) == sizeof word);
    if (spare) word = **spare;
    ASSIGN(FileDescriptor copy, file->copy_of_descriptor());
    keeper.put(witness_id, std::move(copy), closer);
  }
  return MappedMemory::Witnesses{{file, &file->memory().as<uint64_t>()}, spare.value_or(nullptr)};
}

}  // namespace

Status check_saved_state_version(uint64_t version, const std::filesystem::path& mountpoint) {
  if (can_read_saved_state(version)) return ok();
  return fail(
      Code::unsupported,
      "the open files of {0} are saved in version {1}, and this atsfs reads only versions "
      "{3} to {2}. To change to it, move this host's guests away, unmount {0} and mount it again",
      mountpoint.string(), version, saved_state_version, oldest_readable_version);
}

Result<std::unique_ptr<SavedState>> SavedState::open(EventLoop& loop, const fs::path& run_directory,
                                                     HostLock& lock, StoredFds inherited) {
  std::unique_ptr<SavedState> state(new SavedState(loop, run_directory, std::move(inherited)));
  TRY(state->drop_files_of_another_version(lock));
  state->lock_ = &lock;
  ASSIGN(MappedMemory::Witnesses witnesses, find_witnesses(lock, state->descriptors_));
  ASSIGN(state->restart_record_,
         MappedMemory::open(run_directory / restart_record_file, std::move(witnesses)));
  // A word that is put back would let in a guest about which it was not given.
  if (state->restart_record_->was_an_older_copy()) {
    for (const RecordKind kind : {RecordKind::vouchers, RecordKind::links}) {
      const RecordFiles records = state->records(kind);
      for (const std::string& name : records.names()) records.erase(name);
    }
  }
  return state;
}

RecordFiles SavedState::records(RecordKind kind) const {
  return RecordFiles(run_directory_ / directory_of(kind), restart_record_);
}

void SavedState::end_restoring() {
  descriptors_.withdraw_unclaimed(FdProxy::of_this_process());
  if (lock_->saved_version() == saved_state_version) return;
  if (const Status noted = lock_->set_saved_version(saved_state_version); !noted)
    spdlog::warn("{}", noted.error().message);
}

Status SavedState::drop_files_of_another_version(HostLock& lock) const {
  if (!must_drop_files(lock)) return ok();
  if (!records(RecordKind::exports).names().empty()) {
    spdlog::warn("another version of atsfs had exports here. Export those images again");
  }
  for (const char* name : {directory_of(RecordKind::exports), restart_record_file}) {
    const fs::path path = run_directory_ / name;
    std::error_code error;
    fs::remove_all(path, error);
    if (error) return fail(Code::io, "cannot remove {}: {}", path.string(), error.message());
  }
  return lock.set_saved_version(saved_state_version);  // last, in case we are killed
}

}  // namespace atsfs
