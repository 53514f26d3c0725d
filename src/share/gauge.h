// How long a small read takes now, how long it would take without our queue, and so what to aim
// for. Times are in seconds.
#pragma once

#include "base/units.h"

namespace atsfs {

class Gauge {
 public:
  // `is_calm`: nothing of ours can be making a queue, so a longer time is the array's own.
  void note_heartbeat(Duration took, bool is_calm);
  void note_probe(Duration took);
  void note_unanswered(Duration since_it_was_sent);  // a probe
  // Ends a look. False if no probe has ended in it.
  bool settle();
  // A cut has just been made, and earlier times say nothing of it.
  void forget_delay();
  // Cuts have not shortened the queue, so it is somebody else's.
  void accept_delay() { usual_ = accepted_ = std::max(usual_, delay_); }

  double delay() const { return delay_; }  // 0 if it is not known
  double usual() const { return usual_; }
  double last_probe() const { return last_probe_; }
  // From 0 near `target`, where a window must grow gently or it would swing, to about 1 with no
  // queue at all, when nothing says how far off that is.
  double emptiness(double target) const;
  bool is_last_probe_slow() const { return slow_probes_ > 0; }
  // A queue so long that one probe takes as long as several would is shown by that one.
  bool is_congested() const {
    return slow_probes_ >= 3 || (slow_probes_ > 0 && last_probe_ > 6 * congestion());
  }
  // A shorter queue is let be, unless guests are being held already.
  double congestion() const { return 1.5 * usual_ + 0.002; }
  // Chores yield to a shorter queue than guests do, so they take what guests leave.
  double guests_target() const { return 1.3 * usual_ + 0.0008; }
  double chores_target() const { return 1.25 * usual_ + 0.0004; }

 private:
  void note_time(double seconds);

  double least_ = 0;  // 0 before the first
  double usual_ = 0;  // the least, or more for a while after accept_delay()
  double accepted_ = 0;
  double delay_ = 0, recent_ = 0, last_probe_ = 0, sum_ = 0;
  uint32_t probes_ = 0, slow_probes_ = 0;  // in this look; in a row
  bool has_probed_since_beat_ = false;
};

}  // namespace atsfs
