// What lasting damage excuses, which is what docs/repair.md says that it costs: a request that
// needs the page waits until it is mended, and the mending of slots takes one reset.
#pragma once

#include <deque>

#include "mend/table_page.h"
#include "tests/simulation/cluster/simulated_cluster.h"

namespace atsfs::sim {

bool is_mended(SimulatedCluster& cluster, Sector page);

class DamageExcuses {
 public:
  explicit DamageExcuses(SimulatedCluster& cluster) : cluster_(cluster) {}
  DamageExcuses(const DamageExcuses&) = delete;
  ~DamageExcuses();

  void note(san::SectorRange sectors, bool is_unreadable);

  // For I/O to an image whose lease the host held throughout.
  bool holds_up(Life& life, FileId file, Interval request, bool may_need_space) const;
  // Until when the slot of that life has been damaged, so that nobody could take it over.
  Duration slot_damaged_until(Life& life) const;
  // Uses the excuse up. `faults` are the times at which others began, and each allows a retry.
  // A reset does not say what it is for, so those that may be a takeover's are counted apart.
  bool excuses_reset(const Life& sender, Duration sent, std::span<const Duration> faults,
                     bool is_beside_a_takeover);

 private:
  struct Damage {
    san::SectorRange sectors;
    mend::Kind kind;
    bool is_unreadable;
    Duration began, seen;  // the second is now, within a look, until it is mended
    bool is_over = false;
    ptrdiff_t resets = 0, resets_beside_takeovers = 0;

    bool covers(Sector sector) const { return sectors.overlaps({sector.value, 1}); }
  };

  void look();
  Sector slot_of(Life& life) const;
  bool is_mending(const Life& life, const Damage& damage) const;

  SimulatedCluster& cluster_;
  std::deque<Damage> damages_;
  std::optional<TimerId> timer_;
};

}  // namespace atsfs::sim
