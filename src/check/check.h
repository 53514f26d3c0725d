// Reads all of a volume's metadata and proves that every block is free, metadata, on its way to
// being freed, or in exactly one file, and that names, claims, counters and mirrors agree.
//
// It writes nothing, shares no code with the allocator, and may run while hosts work. The journals
// of live and unrecovered hosts count as part of the state. docs/repair.md says how.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "check/findings.h"
#include "device/device.h"

namespace atsfs::check {

// In blocks. At rest, on a consistent volume, the four after `data` add up to it.
struct BlockTotals {
  uint64_t data = 0;
  uint64_t free = 0;
  uint64_t in_files = 0;
  uint64_t in_maps = 0;
  uint64_t being_freed = 0;

  uint64_t leaked = 0;
  uint64_t overlapping = 0;
  uint64_t changed_hands = 0;  // allocated or freed while the check ran, and so not judged
};

struct Report {
  std::vector<Finding> findings;
  BlockTotals blocks;
  uint64_t files = 0;
  uint64_t directories = 0;   // the root too
  uint64_t orphans = 0;       // deleted or not yet named
  uint64_t kept_origins = 0;  // deleted, but no orphans: their blocks stay for their clones
  uint64_t active_hosts = 0;  // live, or not yet recovered
  uint64_t journal_records = 0;

  bool is_consistent() const;
};

using Progress = std::function<void(std::string_view stage, uint64_t done, uint64_t total)>;

// `device` may read the LUN. It fails only if there is no volume to check, or the device is lost.
Task<Result<Report>> check_volume(Runtime& runtime, Device& device, Progress progress = {});

}  // namespace atsfs::check
