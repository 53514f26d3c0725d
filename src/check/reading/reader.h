// Reads metadata in bulk. A sector that the array cannot read comes back as bytes that no record
// matches, so that it costs one record and not the whole reading.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/runtime.h"
#include "device/device.h"
#include "layout/superblock.h"

namespace atsfs::check {

// A record as it was found: decoded, or the reason why not.
template <typename R>
using Found = Result<Stamped<R>>;

template <typename R>
bool is_unused(const Found<R>& found) {
  return found && found->stamp.version == 0;
}

inline Extent all_regions(const Geometry& geometry) {
  return {geometry.region_table, geometry.regions};
}
inline Extent all_events(const Geometry& geometry) {
  return {geometry.event_table, geometry.slot_count() * events_per_slot};
}
inline Extent all_xattrs(const Geometry& geometry) {
  return {geometry.xattr_table, uint64_t(geometry.files) * xattr_sectors_per_file};
}

Task<Status> read_sectors(Device& device, Sector first, std::span<uint8_t> into);
uint64_t count_of_answered_reads();  // of that function, in this process; any thread may ask
bool is_unreadable(std::span<const uint8_t> sectors);  // any of them

inline constexpr size_t parallel_reads = 16;

// Runs work(0) to work(count - 1), several at a time, and stops at the first failure.
using IndexedWork = std::function<Task<Status>(uint64_t index)>;
Task<Status> for_each_index(Runtime& runtime, uint64_t count, IndexedWork work,
                            size_t at_once = parallel_reads);

class GatheredReads;

class Reader {
 public:
  // Goes by the superblock, or by its copy if that is the only one intact.
  static Task<Result<Reader>> open(Runtime& runtime, Device& device);

  Runtime& runtime() const { return *runtime_; }
  Device& device() const { return *device_; }
  const Geometry& geometry() const { return volume_.geometry; }
  const Superblock& superblock() const { return volume_.superblock; }

  // As if the volume had been grown to fill the LUN, and how many regions that has added.
  Reader grown() const;
  uint32_t regained_regions() const { return regained_regions_; }

  // With the settings that a restored superblock has lost, and a flaw to say so.
  Task<Result<Reader>> with_noted_settings() const;
  uint64_t noted_version() const { return noted_version_; }
  Deadlines deadlines_as_read() const {
    return outdated_deadlines_.value_or(superblock().deadlines());
  }

  // What open() found in sector 0 or in the copy. For a damaged one, it is the other.
  const Superblock& as_opened(Sector address) const {
    return as_opened_[address == superblock_copy_address];
  }

  // With other settings than its superblock has.
  Reader with(Features features, uint64_t drains_on) const;

  // What is wrong with the superblock or its copy, if anything.
  struct Flaw {
    Sector address;
    std::string message;
  };
  const std::vector<Flaw>& flaws() const { return flaws_; }
  bool has_its_copy() const { return flaws_.empty() || flaws_[0].address == superblock_address; }

  // For many small reads at once: see gathered_reads.h.
  Reader gathering() const;
  Task<Status> read(Sector first, std::span<uint8_t> into) const;

  // Visits each sector once, in no fixed order.
  using SectorVisitor = std::function<void(Sector address, std::span<const uint8_t> bytes)>;
  Task<Status> scan(Extent extent, SectorVisitor visit) const;

  template <typename R>
  Task<Result<std::vector<Found<R>>>> table(Extent extent) const {
    std::vector<Found<R>> records(extent.sectors);
    SectorVisitor keep = [&](Sector address, std::span<const uint8_t> bytes) {
      records[address - extent.first] = decode<R>(bytes, geometry(), address);
    };
    CO_TRY(co_await scan(extent, keep));
    co_return records;
  }

 private:
  Reader(Runtime& runtime, Device& device) : runtime_(&runtime), device_(&device) {}
  Task<Status> scan_piece(Extent extent, uint64_t piece, const SectorVisitor& visit) const;

  Runtime* runtime_;
  Device* device_;
  std::shared_ptr<GatheredReads> gathered_;
  VolumeDescription volume_;
  std::array<Superblock, 2> as_opened_;
  std::vector<Flaw> flaws_;
  uint32_t regained_regions_ = 0;
  uint64_t noted_version_ = 0;
  std::optional<Deadlines> outdated_deadlines_;
};

// What is wrong with a record, without the advice to run a check.
std::string flaw_in(const Error& error);

}  // namespace atsfs::check
