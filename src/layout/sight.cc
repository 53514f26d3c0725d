#include "layout/sight.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {
namespace {

bool is_any_seen(const Viewers& viewers, Epoch first, Epoch last) {
  return (viewers.image && viewers.image->has_any(first, last)) ||
         std::ranges::any_of(viewers.others, [&](const Viewer& viewer) {
           return viewer.sight.has_any(first, last);
         });
}

}  // namespace

Sight Sight::of(const SnapshotTable& table, Epoch epoch) {
  Sight sight;
  for (size_t index = table.branches.size(); index-- > 0;) {
    const Branch branch = table.branches[index];
    if (branch.first > epoch) continue;
    sight.runs_.push_back({branch.first, epoch});
    epoch = branch.parent;
  }
  sight.runs_.push_back({{}, epoch});
  return sight;
}

bool Sight::has_any(Epoch first, Epoch last) const {
  return std::ranges::any_of(
      runs_, [&](Run run) { return std::max(run.first, first) <= std::min(run.last, last); });
}

Epoch Sight::newest_shared_with(const Sight& other) const {
  for (const Run mine : runs_) {
    for (const Run its : other.runs_) {
      const Epoch newest = std::min(mine.last, its.last);
      if (std::max(mine.first, its.first) <= newest) return newest;
    }
  }
  return {};
}

Viewers Viewers::of(const SnapshotTable& table, bool has_origin) {
  Viewers viewers{.image = Sight::of_image(table), .has_origin = has_origin};
  for (const SnapshotRow& row : table.snapshots) {
    viewers.others.push_back({Sight::of(table, row.epoch), row.state != SnapshotState::plain});
  }
  return viewers;
}

Epoch Viewers::first_private_epoch() const {
  Epoch first{has_origin ? 1U : 0U};
  for (const Viewer& other : others) {
    if (image) first = std::max(first, image->newest_shared_with(other.sight) + 1);
  }
  return first;
}

void drop_dead_branches(SnapshotTable& table) {
  const Viewers viewers = Viewers::of(table, false);
  std::erase_if(table.branches,
                [&](Branch branch) { return !is_any_seen(viewers, branch.first, branch.first); });
}

void close_gaps(SnapshotTable& table) {
  // A dead branch within a gap would lead its new viewers past epochs that they need.
  if (guard("dead_branches_go_first")) drop_dead_branches(table);
  const Viewers viewers = Viewers::of(table, false);
  std::erase_if(table.branches, [&](Branch branch) {
    return !is_any_seen(viewers, branch.parent + 1, {branch.first.value - 1});
  });
}

}  // namespace atsfs
