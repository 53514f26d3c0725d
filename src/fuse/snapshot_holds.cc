#include "fuse/snapshot_holds.h"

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
  if (!is_due || !volume->features().has(Feature::clones)) co_return ok();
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
  kept_.erase(Shelf::snapshot_holds, opening);
  const uint32_t user = holds_.at(snapshot).users.extract(opening).mapped();
  if (--counts_[user] == 0) counts_.erase(user);
  if (!holds_.at(snapshot).users.empty()) co_return;
  const Hold hold = std::move(holds_.extract(snapshot).mapped());
  unlock(*hold.table, snapshot);
  if (hold.locks) (void)co_await hold.locks->settle();  // it is tried again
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
