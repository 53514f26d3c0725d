#include "device/paths/known_lun.h"

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {

Status KnownLun::check_identity(const LunIdentity& identity) {
  if (!identity_) {
    identity_ = identity;
    info_.designators = identity.designators;
    info_.model = identity.model;
    info_.fingerprint = identity.fingerprint();
    info_.has_lios_own_backstore = identity.has_lios_own_backstore();
  }
  const bool is_another_lun = !identity.is_same_lun(*identity_) && guard("paths_lead_to_one_lun");
  if (is_another_lun) {
    return fail(Code::invalid, "it leads to {}, and not to {}; give only paths to one LUN",
                identity.description, identity_->description);
  }
  if (identity.fingerprint() != info_.fingerprint) info_.fingerprint = 0;
  trust_preemption_on(drains_on_);
  return ok();
}

void KnownLun::trust_preemption_on(uint64_t fingerprint) {
  drains_on_ = fingerprint;
  const bool is_this_lun =
      drains_on_ == info_.fingerprint || !guard("draining_is_shown_for_one_lun");
  info_.preemption_drains = drains_on_ != 0 && is_this_lun;
}

void KnownLun::adopt(LunTraits traits) {
  ATSFS_ASSERT(identity_.has_value());
  if (traits.sectors == 0) traits.sectors = traits_.sectors;
  // A cache that has been seen once may still hold what a failed write has left.
  if (!traits.write_cache || traits_.write_cache == true) traits.write_cache = traits_.write_cache;
  traits.max_transfer_sectors = std::min(traits.max_transfer_sectors, lasting_limit_sectors_);
  if (guard("commands_are_cut_between_pages")) traits.round_limits_to_pages();
  traits_ = traits;

  info_.sectors = traits_.sectors;
  info_.volatile_cache = traits_.write_cache.value_or(true);
  info_.zeroing = traits_.zeroing;
  info_.takes_unmap = traits_.takes_unmap();
  info_.is_thin = traits_.is_thin;
  info_.description = identity_->description;
}

bool KnownLun::lower_for_good(uint64_t rejected_sectors) {
  if (!traits_.lower_after_transfer(rejected_sectors)) return false;
  lasting_limit_sectors_ = traits_.max_transfer_sectors;
  return true;
}

bool KnownLun::lower_after_zeroing(Zeroing rejected, uint64_t sectors) {
  const bool lowered = traits_.lower_after_zeroing(rejected, sectors);
  info_.zeroing = traits_.zeroing;
  return lowered;
}

}  // namespace atsfs
