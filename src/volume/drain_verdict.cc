#include "volume/drain_verdict.h"

#include "claim/claim.h"

namespace atsfs {

Task<Status> record_drain_verdict(HostSession& session, std::string model, bool drains) {
  const DeviceInfo& lun = session.device().info();
  if (model != lun.model) {
    co_return fail(Code::invalid,
                   "the volume is on {}, and the test ran on {}; test a LUN of its own array",
                   lun.model, model);
  }
  if (drains && lun.fingerprint == 0) {
    co_return fail(Code::invalid,
                   "the volume's LUN has no unique name, or its paths differ in their firmware; "
                   "try again once they agree");
  }
  const uint64_t drains_on = drains ? lun.fingerprint : 0;
  for (Sector address : {superblock_copy_address, superblock_address}) {
    Claim<Superblock> superblock(session, address);
    CO_TRY(co_await superblock.load_and_update([&](Superblock& next) {
      return std::exchange(next.drains_on, drains_on) == drains_on ? Decision::leave
                                                                   : Decision::write;
    }));
  }
  co_return ok();
}

}  // namespace atsfs
