#include "fuse/adopted_openings.h"

#include <spdlog/spdlog.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

constexpr int most_denials = 2;
constexpr uint64_t first_adopted = uint64_t(1) << 62;  // any other opening has a request's id

dev_t parse_device(const std::string& number) {
  return makedev(std::stoi(number), std::stoi(number.substr(number.find(':') + 1)));
}

}  // namespace

AdoptedOpenings::AdoptedOpenings(Runtime& runtime, KeptRecords& kept, const SnapshotNodes& nodes,
                                 SnapshotHolds& holds, const std::string& device_number)
    : runtime_(runtime),
      kept_(kept),
      nodes_(nodes),
      holds_(holds),
      device_(parse_device(device_number)) {
  for (const auto& [id, snapshot] : nodes.of_older_daemons()) inherited_.push_back(snapshot);
}

AdoptedOpenings::Openings AdoptedOpenings::openings() const {
  const auto all = kept_.all<SnapshotHolds::Saved>(Shelf::snapshot_holds);
  return {all.begin(), all.end()};
}

Task<bool> AdoptedOpenings::tend(FoundProcess& found) {
  if (!is_alive(found.process)) co_return false;
  std::vector<uint64_t> inodes;
  inodes.reserve(inherited_.size());
  for (const SnapshotId snapshot : inherited_) inodes.push_back(snapshot.inode_number());
  const auto counts = co_await count_descriptors(runtime_, found, device_, inodes);
  // One that ends during a look is denied us too.
  is_blind_ |= found.denials >= most_denials && is_alive(found.process);
  if (!counts || found.denials > 0) co_return true;
  Openings own = openings();
  std::erase_if(own, [&](const auto& each) { return each.second.guest != found.process; });
  bool needs_any = false;
  for (const SnapshotId snapshot : inherited_) {
    size_t recorded = 0;
    uint64_t adopted = 0;
    for (const auto& [opening, saved] : own) {
      if (saved.snapshot != snapshot) continue;
      recorded += opening < first_adopted;
      if (opening >= first_adopted) adopted = opening;
    }
    const bool needs_one = counts->at(snapshot.inode_number()) > recorded;
    needs_any |= needs_one;
    if (adopted != 0 && !needs_one) co_await holds_.drop(adopted);
    if (adopted != 0 || !needs_one) continue;
    for (adopted = first_adopted; holds_.has(adopted);) ++adopted;
    (void)co_await holds_.add(adopted, snapshot, found.user);  // else it is entered later
    if (!holds_.has(adopted)) continue;
    holds_.note_guest(adopted, found.process);
    spdlog::info("keeping a snapshot of file {} for process {}, which had it open with no record",
                 snapshot.file.index, found.process.id);
  }
  co_return needs_any;
}

// Such a hold has its node's id for an opening, and that for a user, so no user's limit ends it.
Task<bool> AdoptedOpenings::hold_all() {
  const std::map<uint64_t, SnapshotId> older = nodes_.of_older_daemons();
  for (const auto& [id, snapshot] : older) {
    if (holds_.has(id)) continue;
    (void)co_await holds_.add(id, snapshot, ~uint32_t(id));  // else it is entered later
    spdlog::warn(
        "keeping a snapshot of file {}, which a process that this daemon cannot see may have had "
        "open since an older version. If none has, 'sysctl vm.drop_caches=2' lets it go",
        snapshot.file.index);
  }
  const Openings all = openings();
  for (const auto& [opening, saved] : all) {
    if (opening >= first_adopted && !older.contains(opening)) co_await holds_.drop(opening);
  }
  co_return !older.empty();
}

Task<bool> AdoptedOpenings::tend() {
  is_blind_ |= !sees_every_process() || !guard("daemon_sees_every_process");
  if (is_blind_) co_return co_await hold_all();
  if (!to_search_ && !inherited_.empty()) to_search_ = co_await find_processes(runtime_);
  std::vector<FoundProcess> left, searched = to_search_.value_or(left);
  for (FoundProcess& found : searched) {
    const bool must_look_again = co_await tend(found);
    if (must_look_again) left.push_back(found);
  }
  to_search_ = left;
  if (is_blind_) co_return co_await hold_all();
  // What an earlier daemon holds for processes that it could not see stays until all have answered.
  const bool has_searched_all = std::ranges::all_of(left, &FoundProcess::has_answered);
  const Openings all = openings();
  for (const auto& [opening, saved] : all) {
    const bool is_needed = std::ranges::count(inherited_, saved.snapshot) > 0 &&
                           std::ranges::count(left, saved.guest, &FoundProcess::process) > 0;
    if (opening >= first_adopted && !is_needed && has_searched_all) co_await holds_.drop(opening);
  }
  co_return !left.empty();
}

}  // namespace atsfs::fuse
