#include "space/loan.h"

namespace atsfs {

Loan::Loan(HostSession& session, Regions& regions, RegionPointer region)
    : regions_(regions),
      region_(std::move(region)),
      batch_(region_->begin_batch(1)),
      block_(session.geometry().first_block(region_->index()) + batch_.at(0)) {
  ++region_->pins;
}

Loan::~Loan() {
  region_->end_batch(batch_, false);
  --region_->pins;
  regions_.changed().notify_all();
}

Task<Status> Loan::fill(Task<Status> write) {
  return region_->overwrite(std::move(write), Lane::data);
}

HeldRegion* Loan::spend() {
  region_->end_batch(std::exchange(batch_, {}), true);
  return region_.get();
}

}  // namespace atsfs
