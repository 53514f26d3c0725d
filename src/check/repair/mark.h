// The superblock's `under_repair`, as one repair has set it. A repair writes only through this.
//
// - The mark belongs to whoever wrote sector 0 last, and no two repairs write the same bytes there.
// - Only its owner clears it.
// - With timed fencing, a write is sent, or sent again, only within a grace of a look that found
// the
//   mark ours. So the wait of a later repair outlasts it, as it does a host's.
#pragma once

#include "base/semaphore.h"
#include "check/reading/reader.h"

namespace atsfs::check {

// Each call gives Code::busy if somebody else has written to the superblock.
class Mark {
 public:
  explicit Mark(const Reader& reader);

  // It takes the place of any other repair's.
  Task<Status> set();
  Task<Status> clear();

  Task<Status> replace(Sector address, const Bytes& bytes);
  Task<Status> replace_record(Sector address, const SectorBytes& found, const SectorBytes& desired);

 private:
  Task<Status> confirm();
  // Runs `write`, and abandons the device if the mark is lost while that is held up.
  Task<Status> while_ours(Task<Status> write);
  Task<Status> keep_confirming(const bool& is_done, Signal& done);
  SectorBytes superblock_after(const SectorBytes& found, Sector address, bool under_repair) const;

  const Reader& reader_;
  Incarnation author_;  // a random one, and no host's
  SectorBytes ours_{};
  std::optional<SectorBytes> being_replaced_;  // by ours, during set()
  Instant good_until_{};
  uint32_t writes_ = 0;                   // under way
  Semaphore healing_{reader_.runtime()};  // else one sector's healing would undo its neighbour's
};

}  // namespace atsfs::check
