#include "tests/simulation/cluster/kernel_map.h"

namespace atsfs::sim {

class KernelMap::Member final : public san::InProcessPath {
 public:
  Member(KernelMap& map, uint16_t portal, Disk& disk)
      : InProcessPath(map.runtime_, map.array_, {map.initiator_, disk.isid, portal},
                      Naming::machines),
        disk_(disk) {
    disk_.member = this;
  }
  ~Member() override {
    if (disk_.member == this) disk_.member = nullptr;
  }

 private:
  Disk& disk_;
};

class KernelMap::Source final : public PathSource {
 public:
  explicit Source(KernelMap& map) : map_(map), crashes_(map.crashes_) {}

  Task<std::unique_ptr<Path>> find_new() override {
    co_return crashes_ == map_.crashes_ ? map_.find_new() : nullptr;
  }
  void stop() override {}

 private:
  KernelMap& map_;
  const uint64_t crashes_;
};

KernelMap::KernelMap(Runtime& runtime, san::Array& array, std::string initiator, uint16_t portals,
                     bool in_pairs)
    : runtime_(runtime), array_(array), initiator_(std::move(initiator)) {
  for (uint16_t portal = 1; portal <= portals; ++portal) {
    disks_[portal].isid = in_pairs ? (portal + 1) / 2 : 1;
  }
}

Sessions KernelMap::open() {
  for (auto& [portal, disk] : disks_) disk.member = nullptr;
  Sessions sessions{.source = std::make_unique<Source>(*this)};
  while (auto path = find_new()) sessions.paths.push_back(std::move(path));
  return sessions;
}

std::unique_ptr<Path> KernelMap::find_new() {
  for (auto& [portal, disk] : disks_) {
    if (!disk.member && runtime_.now() >= disk.absent_until) {
      return std::make_unique<Member>(*this, portal, disk);
    }
  }
  return nullptr;
}

void KernelMap::crash() {
  ++crashes_;
  for (auto& [portal, disk] : disks_) {
    if (disk.member) disk.member->crash();
  }
}

void KernelMap::end_absences() {
  for (auto& [portal, disk] : disks_) disk.absent_until = {};
}

void KernelMap::remove(uint16_t portal, Duration absence, bool returns_as_another_nexus) {
  Disk& disk = disks_.at(portal);
  if (Member* member = std::exchange(disk.member, nullptr)) member->remove();
  disk.absent_until = std::max(disk.absent_until, runtime_.now() + absence);
  disk.isid += returns_as_another_nexus;
}

}  // namespace atsfs::sim
