// What this host has learnt about the LUN, on any of its paths. No I/O.
#pragma once

#include "device/device.h"
#include "device/scsi/lun_traits.h"

namespace atsfs {

class KnownLun {
 public:
  const DeviceInfo& info() const { return info_; }
  bool is_linux_lio() const { return identity_ && identity_->is_linux_lio(); }
  const LunTraits& traits() const { return traits_; }
  const std::optional<RollbackMark>& rollback_mark() const { return rollback_mark_; }

  // The first path to log in says which LUN this is, and every later login must agree.
  Status check_identity(const LunIdentity& identity);
  // Adds what a path has just read to what was known.
  void adopt(LunTraits traits);
  void set_size(uint64_t sectors) { info_.sectors = traits_.sectors = sectors; }
  // See LunTraits. What they give up is tried again after the next login.
  bool lower_after_transfer(uint64_t sectors) { return traits_.lower_after_transfer(sectors); }
  // For a rejection that ends its session, and so must outlast the next login.
  bool lower_for_good(uint64_t rejected_sectors);
  uint64_t lasting_limit_bytes() const { return lasting_limit_sectors_ * sector_bytes; }
  bool lower_after_zeroing(Zeroing rejected, uint64_t sectors);
  void do_without_fua() { traits_.force_unit_access = false; }
  void trust_preemption_on(uint64_t fingerprint);
  void set_rollback_mark(RollbackMark rollback_mark) { rollback_mark_ = std::move(rollback_mark); }
  void note_reset() { ++info_.resets_noticed; }

 private:
  std::optional<LunIdentity> identity_;
  std::optional<RollbackMark> rollback_mark_;
  LunTraits traits_;
  DeviceInfo info_;
  uint64_t drains_on_ = 0;
  uint64_t lasting_limit_sectors_ = UINT32_MAX;
};

}  // namespace atsfs
