#include "image/snapshot_space.h"

#include <map>

namespace atsfs {
namespace {

int64_t pages_held(const Version& version) {
  return version.entry.is_live() ? pages_per_block : version.is_packed() * version.mask.count();
}

// Versions that are merged keep one block between them, unless all of their data is packed.
int64_t pages_collected(const Versions& versions, const Viewers& viewers) {
  struct Merged {
    bool has_a_block = false;
    PageMask packed;
  };
  std::map<uint64_t, Merged> by_target;
  int64_t freed = 0;
  for (const Version& version : versions) {
    const Collection step = judge_version(versions, version, viewers);
    freed += pages_held(version);
    if (step.kind == Collection::Kind::drop) continue;
    Merged& merged =
        by_target[(step.kind == Collection::Kind::fill ? step.target : version).rank()];
    merged.has_a_block |= version.entry.is_live();
    if (version.is_packed()) merged.packed = merged.packed | version.mask;
  }
  for (const auto& [rank, merged] : by_target)
    freed -= merged.has_a_block ? pages_per_block : merged.packed.count();
  return freed;
}

// Those rows that no other viewer equals in this MiB. No other's deletion frees any of it.
std::vector<size_t> lone_viewers(const Versions& versions, const Viewers& viewers) {
  std::map<const Version*, std::vector<size_t>> by_newest;
  for (size_t row = 0; row < viewers.others.size(); ++row)
    by_newest[newest_seen(versions, viewers.others[row].sight)].push_back(row);
  by_newest.erase(newest_seen(versions, viewers.image.value()));
  std::vector<size_t> found;
  for (const auto& [newest, rows] : by_newest) {
    if (newest && rows.size() == 1) found.push_back(rows[0]);
  }
  return found;
}

}  // namespace

Task<Result<std::vector<uint64_t>>> space_freed_by_deleting(SnapshotView& view) {
  const Viewers all = Viewers::of(view.table(), view.root().has_origin());
  std::vector<Viewers> without(all.others.size(), all);
  for (size_t row = 0; row < without.size(); ++row)
    without[row].others.erase(without[row].others.begin() + ptrdiff_t(row));

  std::vector<uint64_t> bytes(without.size());
  for (LogicalBlock logical = view.skip_unchanged({}); logical < logical_end && !bytes.empty();
       logical = view.skip_unchanged(logical + 1)) {
    co_await view.read_ahead(logical);
    CO_ASSIGN(const Versions versions, co_await view.versions(logical));
    if (versions.empty() || versions[0].plane == Plane{}) continue;
    const int64_t anyway = pages_collected(versions, all);
    for (const size_t row : lone_viewers(versions, all)) {
      const int64_t more = pages_collected(versions, without[row]) - anyway;
      bytes[row] += std::max<int64_t>(more, 0) * page_bytes;
    }
  }
  co_return bytes;
}

}  // namespace atsfs
