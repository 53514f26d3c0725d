// Lasting damage to one 4 KiB of metadata, together with the excuses that it gives.
#pragma once

#include "tests/simulation/dice.h"
#include "tests/simulation/referee.h"

namespace atsfs::sim {

enum class Harm { unreadable, noise, zeros };
inline constexpr std::array all_harms{Harm::unreadable, Harm::noise, Harm::zeros};

// damage_excuses.h says what it excuses, which is no error.
// `sectors` is a page or a part of one.
void destroy(Referee& referee, san::SectorRange sectors, Harm harm);

// For the random mix: one page at a time, and the next only once that one is mended. It spares the
// inodes and the attributes of files, whose loss no history could follow.
class BadSectors {
 public:
  BadSectors(Referee& referee, uint64_t seed, Duration mean_gap);
  ~BadSectors() { cluster_.world().cancel(timer_); }

  // After the other faults have ended. Returns once the last page is mended.
  void finish();
  // Once every dead host is recovered: the one that mended a slot may have died before it counted.
  bool has_recounted();

 private:
  void tend();
  void excuse_new_lives();
  void strike();
  Task<> ask_to_mend(Life& life);

  Referee& referee_;
  SimulatedCluster& cluster_;
  Dice dice_;
  Duration mean_gap_;
  std::optional<Sector> page_;
  std::vector<const Life*> serving_;  // by host, at the last look
  std::vector<bool> is_a_witness_;    // by host: it has served since the slots were last whole
  std::vector<std::string> owners_;   // of the slots in the page, when it was last destroyed
  std::vector<std::vector<bool>> has_read_;  // by slot and host, at that time
  Sector struck_;                            // the first sector of it that was destroyed
  bool is_finishing_ = false, is_count_in_doubt_ = false;
  TimerId timer_;
  TaskGroup operators_{cluster_.world()};
};

}  // namespace atsfs::sim
