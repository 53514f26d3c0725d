#include "tests/simulation/checkers/lease_history.h"

namespace atsfs::sim {

void LeaseHistory::check_granted(const Fate& life, bool writable, Interval request) const {
  for (const Hold& hold : holds_) {
    bool conflicts = hold.life != &life && (hold.writable || writable);
    bool throughout = hold.when.began < request.began && hold.when.ended > request.ended;
    bool excused = hold.life->recovered.has_come() || hold.life->is_leaving;
    require(!conflicts || !throughout || excused, "P4", "{} got a lease on {} while {} held it",
            life.name, name_, hold.life->name);
  }
}

}  // namespace atsfs::sim
