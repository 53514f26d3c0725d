// The end of every run. Faults have stopped, and a system that only refuses does not pass.
#pragma once

#include "check/check.h"
#include "tests/simulation/users/client.h"

namespace atsfs::sim {

struct CalmOptions {
  bool fill = false;  // one host takes all free space (P7)
  bool delete_everything = true;
  Duration further_fencing{};          // what P5 adds to its limit for recoverers that have died
  std::function<void()> also_require;  // once every dead host has been recovered
};

// How long P5 allows for a takeover and the frees that follow from it, together.
Duration reclaim_limit(const FormatOptions& format);

// In this order: the dead are recovered, `is_quiet` comes true and all space is back, within that
// limit; every host can still write, every file is as it must be (P1, P6, P10), and the volume
// checks clean with no block leaked (P2). It ends with all hosts unmounted.
void run_calm_phase(Referee& referee, CalmOptions options, const std::function<bool()>& is_quiet);

// P2, by the program that ships. It may run while hosts work.
check::Report require_consistent(SimulatedCluster& cluster);

// Runs a request that has no excuse to fail, or to take long.
template <typename T>
T must(SimulatedCluster& cluster, Task<Result<T>> request, std::string_view promise = "progress") {
  std::optional<Result<T>> result;
  TaskGroup group(cluster.world());
  group.spawn([](Task<Result<T>> task, std::optional<Result<T>>& into) -> Task<> {
    into = co_await task;
  }(std::move(request), result));
  cluster.world().run_until([&] { return group.running() == 0; }, 10min);
  require(result.has_value(), promise, "a request never returned");
  if (!*result) report_broken(promise, "a request failed: " + result->error().message);
  return *std::move(*result);
}

}  // namespace atsfs::sim
