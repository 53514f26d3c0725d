// Proves the five promises on a real array, from several hosts that share only a scratch volume.
// docs/burn-in.md is the manual, and journal/burn-in.md says why.
//
// Invariants:
// - Nothing is written to a volume that has other files or other hosts.
// - Whatever the array or a peer does, the run ends with a verdict.
#pragma once

#include "burn_in/logbook.h"
#include "check/reading/reader.h"
#include "device/open.h"

namespace atsfs::burn_in {

inline constexpr size_t max_hosts = 64, longest_host_name = 55;

struct Options {
  OpenOptions device;
  std::string host_name, version;
  size_t hosts = 0;
  Duration length = 30min;    // it goes on until each host has been evicted
  Duration patience = 10min;  // for one step, beyond the stale window
  Logbook::Tell tell;
};

// Like a Tally, it is safe to publish.
struct Report {
  std::string model;
  uint64_t volume_bytes = 0;
  size_t hosts = 0, paths = 0;
  bool has_a_volatile_cache = false, has_timed_fencing = false, takeovers_reset_the_lun = false;
  bool is_too_large_to_fill = false;
  Duration length{}, grace{}, stale_window{};
  double seconds = 0;
  uint64_t rounds = 0;
  Tally tally;             // of all hosts
  size_t hosts_heard = 0;  // whose tallies are in it
  std::string why_halted;  // empty if this host came to the end
};

// It only reads.
Task<Status> require_a_scratch_volume(const check::Reader& reader);

// The first interrupt ends the run after its round, and the second at once.
Task<Result<Report>> run(EventLoop& loop, Options options);

}  // namespace atsfs::burn_in
