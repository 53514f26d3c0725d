// What a LUN says about itself. `atsfs qualify` tests whether it is true.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/runtime.h"
#include "device/device.h"
#include "device/scsi/ports.h"

namespace atsfs {

// A LUN that cannot move this much in one command is of no use.
inline constexpr uint64_t min_transfer_bytes = 32 * KiB;

struct LunIdentity {
  std::string description;  // vendor, product and serial number
  Bytes designators;        // the same on every path to one LUN
  std::string model;        // vendor, product and firmware revision, in which paths may differ
  std::optional<PortGroup> port_group;  // of the path that was asked
  std::set<Bytes> naa_names;            // among the designators

  bool is_same_lun(const LunIdentity& other) const;
  bool has_wwid(std::string_view wwid) const;  // as Linux writes it
  bool is_linux_lio() const { return model.starts_with("LIO-ORG"); }
  bool has_lios_own_backstore() const;  // see DeviceInfo
  // TrueNAS has also shipped FreeBSD's target and LIO, so its name leaves a doubt.
  bool may_be_scst() const {
    return model.starts_with("SCST_") || model.starts_with("TrueNAS iSCSI Disk");
  }
  uint64_t fingerprint() const;  // see DeviceInfo
};

// Under a reservation, a path without a key may learn neither the size nor the cache mode.
struct LunTraits {
  bool takes_unmap() const { return max_unmap_sectors > 0 && max_unmap_extents > 0; }
  void apply_caching(std::span<const uint8_t> mode);  // what MODE SENSE gave
  // So that a request for whole physical sectors is not cut within one.
  void round_limits_to_pages();
  // A LUN need not state its limits, and can change them. So after it has rejected a command, these
  // ask for less. They return false if there is no less to ask for.
  bool lower_after_transfer(uint64_t rejected_sectors);
  bool lower_after_zeroing(Zeroing rejected, uint64_t rejected_sectors);

  uint64_t sectors = 0;
  std::optional<bool> write_cache;
  bool force_unit_access = false;
  uint64_t max_transfer_sectors = MiB / sector_bytes;

  bool is_thin = false;
  Zeroing zeroing = Zeroing::write_same;
  uint64_t max_write_same_sectors = 16 * MiB / sector_bytes;
  uint64_t max_unmap_sectors = 0, max_unmap_extents = 0;
};

// Sends a command on one path, and again, a bounded number of times, if the array is busy or has
// news for us. It suits a path that has no other command outstanding.
Task<Reply> execute_patiently(Runtime& runtime, Path& path, const Command& command);

Task<Result<LunIdentity>> read_identity(Runtime& runtime, Path& path);
// Code::unsupported for a LUN that atsfs cannot use.
Task<Result<LunTraits>> read_traits(Runtime& runtime, Path& path);
Task<Result<Bytes>> read_caching(Runtime& runtime, Path& path);  // for apply_caching()
Result<uint64_t> parse_capacity(std::span<const uint8_t> data);

}  // namespace atsfs
