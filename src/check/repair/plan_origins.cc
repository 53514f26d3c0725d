// A clone keeps its origin wherever that can be read, and the origin's file stays for it, with a
// name or without. A clone is as doubtful as its origin.
#include "check/repair/planners.h"

namespace atsfs::check {
namespace {

using Origin = FileState::Origin;

// A table that was lost gets a row for each epoch that a clone names. False if there is no such
// snapshot.
bool pin(FileFate& file, Epoch epoch) {
  if (!file.table) return false;
  SnapshotTable next = *file.table;
  const auto row = std::ranges::lower_bound(next.snapshots, epoch, {}, &SnapshotRow::epoch);
  if (row != next.snapshots.end() && row->epoch == epoch) {
    if (row->state == SnapshotState::plain) row->state = SnapshotState::clonable;
  } else {
    if (!file.has_lost_its_table || epoch >= last_epoch) return false;
    next.snapshots.insert(row, {.epoch = epoch,
                                .size = std::min(file.size, max_versioned_bytes),
                                .state = SnapshotState::closing});
    next.epoch = std::max(next.epoch, epoch + 1);
    if (!next.fits()) return false;
  }
  file.table = std::move(next);
  return true;
}

class OriginPlanner {
 public:
  OriginPlanner(Fates& found, Fates& fates) : found_(found), fates_(fates) {}

  // Returns how many origins the file reads through.
  int follow(FileIndex index, int heirs = 0) {
    if (const auto known = depths_.find(index); known != depths_.end()) return known->second;
    const CloneOrigin origin = found_.at(index).origin;
    if (origin == CloneOrigin{}) return 0;
    if (heirs >= max_clone_depth) return max_clone_depth;  // damage has made a circle

    const auto source = found_.find(origin.file.index);
    const bool exists = source != found_.end() && source->second.id == origin.file;
    const int depth = exists ? follow(source->first, heirs + 1) + 1 : 0;
    if (depths_.contains(index)) return depths_.at(index);  // the circle has been cut here
    const bool is_kept = exists && depth <= max_clone_depth && pin(source->second, origin.epoch);
    if (is_kept) {
      keep(fates_.at(index), origin);
    } else {
      fates_.at(index).state_of_origin = Origin::lost;
      if (exists) salvage(source->first);
    }
    return depths_[index] = is_kept ? depth : 0;
  }

 private:
  void keep(FileFate& clone, CloneOrigin origin) {
    const FileFate& found = found_.at(origin.file.index);
    FileFate& source = fates_.at(origin.file.index);
    source.is_kept_for_clones |= std::exchange(source.is_deleted, false);
    source.table = found.table;
    const bool is_doubtful = found.lost_data || source.state_of_origin > Origin::sound;
    clone.state_of_origin = is_doubtful ? Origin::doubtful : Origin::sound;
    clone.origin = origin;
    clone.origins_size =
        std::ranges::find(found.table.value().snapshots, origin.epoch, &SnapshotRow::epoch)->size;
  }

  // What is left of it may be the clone's data, so it gets a name again.
  void salvage(FileIndex index) {
    FileFate& source = fates_.at(index);
    if (std::exchange(source.is_deleted, false)) source.inode.reset();
  }

  Fates &found_, &fates_;
  std::map<FileIndex, int> depths_;
};

}  // namespace

void plan_origins(Fates found, Fates& fates) {
  OriginPlanner planner(found, fates);
  for (const auto& [index, file] : found) {
    if (!file.is_deleted) planner.follow(index);
  }
}

}  // namespace atsfs::check
