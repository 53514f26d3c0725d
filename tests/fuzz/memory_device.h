// The simplest LUN that keeps the Device contract: it never fails, and is cheap to copy. A fuzzer
// spends its time on bad bytes, and leaves the array's faults to the simulation.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/runtime.h"
#include "device/device.h"
#include "device/scsi/path.h"

namespace atsfs::fuzz {

struct Lun {
  void read(Sector first, std::span<uint8_t> into) const;
  void write(Sector first, std::span<const uint8_t> bytes);

  uint64_t capacity = 0;
  std::map<Sector, SectorBytes> sectors;  // those that are not zeros
  std::set<Key> keys;
  bool is_reserved = false;
};

class MemoryDevice final : public Device {
 public:
  MemoryDevice(Runtime& runtime, Lun& lun)
      : runtime_(runtime),
        lun_(lun),
        info_{.sectors = lun.capacity, .zeroing = Zeroing::unmapping_write_same} {}

  // Sees each change before it is made. `bytes` is empty for a zeroing.
  std::function<void(Extent extent, std::span<const uint8_t> bytes)> on_change;

  const DeviceInfo& info() const override { return info_; }
  std::vector<PathState> paths() const override { return {{"memory", true}}; }
  Task<Status> refresh_info() override { return reach({}); }
  Task<Status> read(Sector first, Buffers into, Route) override;
  Task<Status> write(Sector first, Buffers from, Route) override;
  Task<Status> zero(std::span<const Extent> extents, Lane) override;
  Task<Status> unmap(std::span<const Extent>, Lane) override { return reach({}); }
  Task<Status> flush(Lane) override { return reach({}); }
  void set_rollback_mark(RollbackMark) override {}
  Task<Result<bool>> compare_and_write(Sector sector, const SectorBytes& expected,
                                       const SectorBytes& desired, Lane) override;
  Task<Status> register_key(Key key) override;
  Task<Status> unregister_key() override { return reach({}); }
  Task<Result<std::vector<Key>>> registered_keys() override;
  Task<Result<bool>> is_reserved() override { co_return lun_.is_reserved; }
  Task<Status> reserve() override;
  Task<Status> release() override;
  Task<Result<Preemption>> preempt(Key victim, PathBits, IsWanted) override;
  void trust_preemption_on(uint64_t) override {}
  Status add_path(std::unique_ptr<Path>) override { return fail(Code::unsupported, "no paths"); }
  PathBits propose_paths() override { return path_bit(0); }
  void note_announced(Sector, PathBits) override {}
  void forget_slot() override {}
  Task<Status> reset(IsWanted) override { return reach({}); }
  void recall(Duration) override {}
  void hold_changes_after(Instant) override {}  // it sends nothing twice
  void abandon(std::string) override { is_abandoned_ = true; }
  Task<> close() override { co_return; }

 private:
  Task<Status> reach(Extent extent);

  Runtime& runtime_;
  Lun& lun_;
  DeviceInfo info_;
  bool is_abandoned_ = false;
};

}  // namespace atsfs::fuzz
