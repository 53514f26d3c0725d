// A stage with the default grace and stale window, for stories of who is taken over, and when.
#pragma once

#include "tests/simulation/stage.h"

namespace atsfs::sim {

using Request = std::function<Task<Status>()>;

inline ClusterOptions with_defaults(uint64_t seed, size_t hosts) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.format.stale_window = default_stale_window;
  return options;
}

// Host 0 is the one that falls silent, at any point between two heartbeats.
struct Silence : Stage {
  explicit Silence(ClusterOptions options) : Stage(std::move(options)) {}
  Silence(uint64_t seed, size_t hosts) : Silence(with_defaults(seed, hosts)) {}

  Duration now() { return cluster.world().elapsed(); }
  void run_until(Duration time) { cluster.run_for(time - std::min(time, now())); }
  void shift_phase() { cluster.run_for(1s + Duration(cluster.world().random() % 1'000'000'000)); }
  void crash() {
    shift_phase();
    faults.crash(victim);
  }
  // A peer reads the slots once a heartbeat, so it starts to count up to that much later.
  Duration grace_ends() const { return victim.fate.last_beat + default_grace + 1s; }

  // Before the grace it is asked again and again. After it, the first answer must be yes.
  Duration require_served(Duration after_silence, const Request& request, Duration bound = 1s) {
    run_until(victim.fate.last_beat + after_silence);
    const Duration due = std::max(now(), grace_ends());
    for (Duration began = now(); !cluster.run(request()); began = now()) {
      require(began < due, "P5", "a request after the grace was refused");
      cluster.run_for(20ms);
    }
    require(now() <= due + bound, "P5", "a need was served {} after the grace",
            format_duration(now() - due));
    require(victim.fate.deposed.time >= victim.fate.last_beat + default_grace, "P8",
            "the grace was cut short");
    return now() - due;
  }

  Life& victim = life(0);
};

template <typename T>
Task<Status> status_of(Task<Result<T>> request) {
  CO_TRY(co_await request);
  co_return ok();
}

}  // namespace atsfs::sim
