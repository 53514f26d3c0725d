#include "tests/simulation/crashes/crash_points.h"

#include "tests/simulation/crashes/crash_operations.h"
#include "tests/simulation/crashes/interruption.h"

namespace atsfs::sim {
namespace {

struct Point {
  uint64_t step = 0;
  Manner manner = Manner::whole;
};

struct Trial {
  uint64_t seed;
  const CrashOperation& operation;
  Point first;
  bool restarts = false;  // it comes back at once and recovers itself; else a peer does
  std::optional<Point> second;
};

// False if the last of the points lies past the end, so that it was never reached.
bool run_trial(const Trial& trial) {
  set_run_label(fmt::format("{} step {} manner {} restarts {}, then step {} manner {}",
                            trial.operation.name, trial.first.step, int(trial.first.manner),
                            trial.restarts, trial.second ? int(trial.second->step) : -1,
                            trial.second ? int(trial.second->manner) : -1));
  ClusterOptions options = small_cluster(trial.seed, 4);
  if (trial.operation.workers > 0) options.workers = trial.operation.workers;
  Stage stage(std::move(options));
  Interruption first(stage, trial.first.manner);
  std::function<void()> act = trial.operation.prepare(stage);
  auto is_subject = [&](Life& life, const san::CommandView& command) {
    return &life.machine() == &stage.cluster.machine(0) &&
           is_step(command, stage.cluster.geometry());
  };
  stage.tripwire.arm(is_subject, trial.first.step, first.action());
  act();
  // Long enough for the checkpoints and frees that follow from it.
  bool reached = first.wait(stage.window() * 3 / 2);

  Interruption second(stage, trial.second ? trial.second->manner : Manner::whole);
  if (reached) {
    if (trial.second) second.arm_for_recovery(trial.second->step);
    if (trial.restarts) stage.cluster.start(0);
    if (trial.second) reached = second.wait(stage.window() * 2);
    stage.tripwire.disarm();
    first.wait_for_recovery();
    second.wait_for_recovery();
  }
  stage.finish();
  return reached;
}

uint64_t enumerate_recovery(Trial trial, bool thorough) {
  for (uint64_t step = 0, crashes = 0;; ++step) {
    uint64_t turn = trial.first.step + step;
    if (!thorough) trial.first.manner = all_manners[turn % all_manners.size()];
    for (uint64_t index = 0; index < (thorough ? all_manners.size() : 1); ++index, ++crashes) {
      trial.second = {step, all_manners[(2 * turn + step + index) % all_manners.size()]};
      if (!run_trial(trial)) return crashes;
    }
  }
}

}  // namespace

std::vector<std::string> crash_point_operations() {
  std::vector<std::string> names;
  for (const CrashOperation& operation : crash_operations()) names.push_back(operation.name);
  return names;
}

CrashPointTotals enumerate_crash_points(const std::string& name, uint64_t seed, bool thorough) {
  auto operation = std::ranges::find(crash_operations(), name, &CrashOperation::name);
  ATSFS_ASSERT(operation != crash_operations().end());
  CrashPointTotals totals;
  for (;; ++totals.steps) {
    for (bool restarts : {false, true}) {
      for (Manner manner : all_manners) {
        const bool is_sampled = operation->is_long && !thorough;
        const bool is_doubled = manner == Manner::whole && (!is_sampled || totals.steps % 16 == 8);
        const Manner its_turn = all_manners[(totals.steps + restarts) % all_manners.size()];
        if (is_sampled && !is_doubled && manner != its_turn) continue;
        Trial trial{seed, *operation, {totals.steps, manner}, restarts};
        if (!run_trial(trial)) return totals;
        ++totals.single_crashes;
        if (thorough || is_doubled) {
          totals.double_crashes += enumerate_recovery(trial, thorough);
        }
      }
    }
  }
}

}  // namespace atsfs::sim
