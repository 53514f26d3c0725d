// Which of a host's sessions should carry commands. The core and the workers both keep to those of
// the best rank. No I/O and no clock, and nothing here bears on safety. See
// journal/path-ranking.md.
//
// Invariants:
// - A session is judged only against the others, so a stall of the whole array troubles none.
// - A rank only orders sessions. The worst is used if there is no other.
#pragma once

#include <optional>
#include <string_view>

#include "base/units.h"
#include "device/scsi/ports.h"

namespace atsfs {

enum class Trouble : uint8_t { none, slow, silent, flapping, failing };
std::string_view name_of(Trouble trouble);

// What came of the probe that all sessions were sent together, one tick ago.
struct Probe {
  std::optional<Duration> lag;  // until its answer
  uint64_t bytes_ahead = 0;     // of our own, on the same path
  bool was_silent = false;      // the session has answered nothing else either
};

// How one session has behaved lately. A trouble is held against it for a while after it was last
// seen, and for longer each time that it returns.
class Conduct {
 public:
  static constexpr uint32_t first_probation_ticks = 15, longest_probation_ticks = 240;
  static constexpr uint32_t ticks_to_forget = 600;

  void note_tick();
  // `best_lag` is that of the quickest session.
  void note_probe(const Probe& probe, Duration best_lag);
  void note_loss();                                        // of the session, while another was kept
  void note_failure() { note_trouble(Trouble::failing); }  // of what another path then did

  Trouble trouble() const { return trouble_; }

 private:
  void note_trouble(Trouble trouble);

  Trouble trouble_ = Trouble::none;
  uint32_t probation_ticks_ = 0;  // for the last trouble; 0 once that is forgotten
  uint32_t ticks_since_trouble_ = 0, ticks_since_loss_ = UINT32_MAX / 2;
  uint32_t late_probes_ = 0;  // in a row
};

// Best first. A detour through the array's other controller costs less than a stall.
enum class Rank : uint8_t {
  optimised,
  non_optimised,
  troubled,
  troubled_and_non_optimised,
  closed
};
Rank rank_of(PortState state, Trouble trouble);

}  // namespace atsfs
