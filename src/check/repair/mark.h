// The superblock's `under_repair`, as one repair has set it. A repair writes only through this.
//
// - The mark belongs to whoever wrote sector 0 last, and no two repairs write the same bytes there.
// - Only its owner clears it.
// - With timed fencing, a write is sent within a grace of a look that found the mark ours. So the
//   wait of a later repair outlasts it, as it does a host's.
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
  SectorBytes superblock_after(const SectorBytes& found, Sector address, bool under_repair) const;

  const Reader& reader_;
  Incarnation author_;  // a random one, and no host's
  SectorBytes ours_{};
  Instant good_until_{};
  Semaphore healing_{reader_.runtime()};  // else one sector's healing would undo its neighbour's
};

}  // namespace atsfs::check
