// What a LUN says about itself. `atsfs qualify` tests whether it is true.
#pragma once

#include <optional>
#include <string>

#include "base/runtime.h"
#include "device/scsi/path.h"

namespace atsfs {

struct LunIdentity {
  std::string description;  // vendor, product and serial number
  Bytes designators;        // the same on every path to one LUN

  // Linux LIO's PREEMPT AND ABORT returns while the victim's writes are still on their way to its
  // disk. Its reset does wait for them.
  bool preemption_needs_reset = false;

  bool operator==(const LunIdentity&) const = default;
};

// Under a reservation, a path without a key may learn neither the size nor the cache mode.
struct LunTraits {
  uint64_t sectors = 0;
  std::optional<bool> write_cache;
  bool force_unit_access = false;
  uint64_t max_transfer_sectors = MiB / sector_bytes;

  bool write_same = true;  // until the array rejects it
  bool write_same_unmaps = false;
  uint64_t max_write_same_sectors = 16 * MiB / sector_bytes;

  bool unmap_zeros = false;
  uint64_t max_unmap_sectors = 0, max_unmap_extents = 0;
  uint64_t unmap_granule_sectors = 1, unmap_alignment_sectors = 0;
};

// Sends a command on one path, and again, a bounded number of times, if the array is busy or has
// news for us. It suits a path that has no other command outstanding.
Task<Reply> execute_patiently(Runtime& runtime, Path& path, const Command& command);

Task<Result<LunIdentity>> read_identity(Runtime& runtime, Path& path);
// Code::unsupported for a LUN that atsfs cannot use.
Task<Result<LunTraits>> read_traits(Runtime& runtime, Path& path);
Result<uint64_t> parse_capacity(std::span<const uint8_t> data);

}  // namespace atsfs
