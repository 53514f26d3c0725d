// Divides an image's latency among its causes, for `atsfs why`, from what this host's meters have
// counted. No I/O. See journal/why.md.
#pragma once

#include <map>

#include "device/device.h"
#include "guest/activity.h"
#include "layout/status_page.h"
#include "machine/run_queue.h"

namespace atsfs {

class Diagnoser {
 public:
  Diagnoser(const Activity& activity, Instant now) : activity_(activity), sampled_(now) {}

  // The rest is of the time between the last two of these.
  void sample(Instant now, std::vector<PathState> paths,
              const std::map<FileIndex, Duration>& command_times, RunQueueCounts run_queue);
  Diagnosis diagnose(FileId file, Instant now) const;
  // The mean of small commands, if most were very slow in the last two samples, and the host
  // was not starved. Else 0.
  Duration slow_array() const { return slow_samples_ >= 2 ? all_paths_.small_mean() : 0s; }

 private:
  struct Counted {
    IoTotals served;  // with `delayed`
    Duration delayed{}, at_limit{}, held{};
    Duration in_commands{};
    uint64_t failures = 0;

    Counted since(const Counted& earlier) const;
  };

  Duration arrays_part(Duration each, Duration in_commands) const;
  PathNote note_of_worst_path() const;

  const Activity& activity_;
  Instant sampled_;
  Duration span_{};
  std::map<FileId, Counted> totals_, latest_;
  std::vector<PathState> path_totals_, paths_;
  PathCounts all_paths_;
  uint64_t requests_ = 0;  // of all images
  RunQueueCounts run_queue_;
  double starved_share_ = 0;  // of the time; 0 unless the waits for a processor were long
  uint32_t slow_samples_ = 0;
};

}  // namespace atsfs
