#include "space/loan.h"

namespace atsfs {

Loan::Loan(HostSession& session, Regions& regions, RegionPointer region)
    : regions_(regions),
      region_(std::move(region)),
      batch_(region_->begin_batch(1)),
      block_(session.geometry().first_block(region_->index()) + batch_.at(0)) {
  ATSFS_ASSERT(region_->is_owned());
  ++region_->pins;
}

Loan::~Loan() {
  ATSFS_ASSERT(region_->is_owned() && region_->pins > 0);
  region_->end_batch(batch_, false);
  --region_->pins;
  regions_.changed().notify_all();
}

Task<Status> Loan::fill(Task<Status> write) {
  ATSFS_ASSERT(!batch_.empty());
  return region_->overwrite(std::move(write), Lane::data);
}

HeldRegion* Loan::spend() {
  ATSFS_ASSERT(!batch_.empty());
  region_->end_batch(std::exchange(batch_, {}), true);
  return region_.get();
}

}  // namespace atsfs
