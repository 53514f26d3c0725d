#include "fuse/adopted_openings.h"

#include <spdlog/spdlog.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "fuse/snapshot_files.h"

namespace atsfs::fuse {
namespace {

constexpr uint64_t first_adopted = uint64_t(1) << 62;  // any other opening has a request's id

dev_t parse_device(const std::string& number) {
  return makedev(std::stoi(number), std::stoi(number.substr(number.find(':') + 1)));
}

}  // namespace

AdoptedOpenings::AdoptedOpenings(Runtime& runtime, KeptRecords& kept, SnapshotHolds& holds,
                                 const std::string& device_number)
    : runtime_(runtime), kept_(kept), holds_(holds), device_(parse_device(device_number)) {
  for (const auto& [id, node] : kept.all<SnapshotNodes::Saved>(Shelf::snapshots))
    inherited_.push_back(node.snapshot);
}

AdoptedOpenings::Openings AdoptedOpenings::openings() const {
  const auto all = kept_.all<SnapshotHolds::Saved>(Shelf::snapshot_holds);
  return {all.begin(), all.end()};
}

Task<bool> AdoptedOpenings::tend(FoundQemu& qemu) {
  if (!is_alive(qemu.process)) co_return false;
  std::vector<uint64_t> inodes;
  inodes.reserve(inherited_.size());
  for (const SnapshotId snapshot : inherited_) inodes.push_back(snapshot.inode_number());
  const auto counts = co_await count_descriptors(runtime_, qemu, device_, inodes);
  if (!counts) co_return true;
  Openings own = openings();
  std::erase_if(own, [&](const auto& each) { return each.second.guest != qemu.process; });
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
    (void)co_await holds_.add(adopted, snapshot, qemu.user);  // else it is entered later
    if (!holds_.has(adopted)) continue;
    holds_.note_guest(adopted, qemu.process);
    spdlog::info("keeping a snapshot of file {} for process {}, which had it open with no record",
                 snapshot.file.index, qemu.process.id);
  }
  co_return needs_any;
}

Task<bool> AdoptedOpenings::tend() {
  if (!to_search_ && !inherited_.empty()) to_search_ = co_await find_qemus(runtime_);
  std::vector<FoundQemu> left, searched = to_search_.value_or(left);
  for (FoundQemu& qemu : searched) {
    const bool must_look_again = co_await tend(qemu);
    if (must_look_again) left.push_back(qemu);
  }
  to_search_ = left;
  const Openings all = openings();
  for (const auto& [opening, saved] : all) {
    const bool is_needed = std::ranges::count(inherited_, saved.snapshot) > 0 &&
                           std::ranges::count(left, saved.guest, &FoundQemu::process) > 0;
    if (opening >= first_adopted && !is_needed) co_await holds_.drop(opening);
  }
  co_return !left.empty();
}

}  // namespace atsfs::fuse
