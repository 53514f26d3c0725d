#include "fuse/snapshot_holds.h"

#include "image/snapshot_reader.h"
#include "volume/snapshots.h"

namespace atsfs::fuse {
namespace {

constexpr size_t max_holds_per_user = 4096;

// No process or description has such a small number.
ByteLock lock_on(SnapshotId snapshot, Incarnation life = {}) {
  return {.range = snapshot_byte(snapshot.epoch.value), .owner = {1}, .opening = {1}, .life = life};
}

void unlock(ByteLocks& table, SnapshotId snapshot) {
  const ByteLock lock = lock_on(snapshot);
  table.unlock(lock.owner, lock.range);
}

}  // namespace

SnapshotHolds::SnapshotHolds(Host& host, KeptRecords& kept) : host_(host), kept_(kept) {
  for (const auto& [opening, saved] : kept.all<SnapshotHolds::Saved>(Shelf::snapshot_holds)) {
    const Hold& hold = note(opening, saved.snapshot, saved.user);
    if (saved.life) hold.table->lock(lock_on(saved.snapshot, saved.life));
    if (saved.guest != Process{}) guests_[opening] = saved.guest;
  }
}

void SnapshotHolds::list_inherited_files(std::vector<InheritedFile>& inherited_files) const {
  for (const auto& [opening, saved] : kept_.all<SnapshotHolds::Saved>(Shelf::snapshot_holds)) {
    if (saved.life)
      inherited_files.push_back(
          {saved.snapshot.file, saved.lineage, holds_.at(saved.snapshot).table});
  }
}

SnapshotHolds::Hold& SnapshotHolds::note(uint64_t opening, SnapshotId snapshot, uint32_t user) {
  Hold& hold = holds_[snapshot];
  hold.table = host_.locks(snapshot.file);
  hold.users[opening] = user;
  by_opening_[opening] = snapshot;
  ++counts_[user];
  return hold;
}

void SnapshotHolds::keep(SnapshotId snapshot, const Hold& hold, uint64_t opening) {
  Saved saved{.snapshot = snapshot, .user = hold.users.at(opening)};
  if (guests_.contains(opening)) saved.guest = guests_.at(opening);
  if (hold.volume) {
    saved.life = hold.volume->incarnation();
    saved.lineage = hold.volume->lineage();
  }
  kept_.put(Shelf::snapshot_holds, opening, saved);
}

Task<Status> SnapshotHolds::add(uint64_t opening, SnapshotId snapshot, uint32_t user) {
  if (!by_opening_.contains(opening)) {
    if (counts_[user] >= max_holds_per_user)
      co_return fail(Code::too_large, "user {} has too many snapshots open; close some", user);
    keep(snapshot, note(opening, snapshot, user), opening);
  }
  co_return co_await enter(snapshot);
}

Task<Status> SnapshotHolds::enter(SnapshotId snapshot) {
  const std::shared_ptr<Volume> volume = host_.volume();
  const bool is_due = holds_.contains(snapshot) && holds_.at(snapshot).volume != volume;
  if (!is_due) co_return ok();
  const std::shared_ptr<ByteLocks> table = holds_.at(snapshot).table;
  CO_ASSIGN(const std::unique_ptr<Handle> image, co_await volume->open(snapshot.file));
  const std::shared_ptr<FileLocks> locks = volume->locks(*image, table);
  const Result<bool> granted = co_await locks->try_lock(*image, lock_on(snapshot));
  if (const auto found = holds_.find(snapshot); found == holds_.end()) {
    unlock(*table, snapshot);  // which the next heartbeat settles
  } else if (granted == true && !volume->is_fenced()) {
    Hold& hold = found->second;
    hold.locks = locks;
    hold.volume = volume;
    for (const auto& [opening, user] : hold.users) keep(snapshot, hold, opening);
  }
  (void)co_await image->close();
  CO_TRY(granted);
  co_return *granted ? ok() : fail(Code::busy, "the snapshot is being deleted");
}

Task<> SnapshotHolds::drop(uint64_t opening) {
  const auto entry = by_opening_.extract(opening);
  if (!entry) co_return;
  const SnapshotId snapshot = entry.mapped();
  guests_.erase(opening);
  kept_.erase(Shelf::snapshot_holds, opening);
  const uint32_t user = holds_.at(snapshot).users.extract(opening).mapped();
  if (--counts_[user] == 0) counts_.erase(user);
  if (!holds_.at(snapshot).users.empty()) co_return;
  const Hold hold = std::move(holds_.extract(snapshot).mapped());
  unlock(*hold.table, snapshot);
  if (hold.locks) (void)co_await hold.locks->settle();  // it is tried again
}

void SnapshotHolds::note_guest(uint64_t opening, Process guest) {
  if (!has(opening)) return;
  guests_[opening] = guest;
  const SnapshotId snapshot = by_opening_.at(opening);
  keep(snapshot, holds_.at(snapshot), opening);
}

Task<Status> SnapshotHolds::require_snapshots_of(Process guest) {
  std::vector<SnapshotId> needed;
  for (const auto& [opening, process] : guests_) {
    if (process == guest) needed.push_back(by_opening_.at(opening));
  }
  const std::shared_ptr<Volume> volume = host_.volume();
  for (const SnapshotId snapshot : needed) {
    const Status entered = co_await enter(snapshot);  // tend() makes up for any other failure
    if (failed_with(entered, Code::busy))
      co_return fail(Code::not_ready, "a snapshot that it reads is being deleted; try again");
    SnapshotReader reader(volume->snapshots().context(), snapshot);
    const Result<Attributes> found = co_await reader.attributes();
    if (failed_with(found, Code::stale) || failed_with(found, Code::not_found))
      co_return fail(Code::superseded, "a snapshot that this guest reads has been deleted");
    CO_TRY(found);
  }
  co_return ok();
}

Task<> SnapshotHolds::tend() {
  std::vector<SnapshotId> due;
  for (const auto& [snapshot, hold] : holds_) {
    if (!hold.volume) due.push_back(snapshot);
  }
  for (const SnapshotId snapshot : due) (void)co_await enter(snapshot);
}

void SnapshotHolds::leave_the_volume() {
  for (auto& [snapshot, hold] : holds_) {
    hold.locks.reset();
    hold.volume.reset();
    for (const auto& [opening, user] : hold.users) keep(snapshot, hold, opening);
  }
}

}  // namespace atsfs::fuse
