// atsfs-sim: the shipping code, as many hosts in one thread under virtual time. docs/testing.md
// says how to use it. Results are lines of JSON on standard output; a broken promise is one line on
// standard error, and ends the process.
#include <sys/time.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/hooks.h"
#include "layout/newer_version.h"
#include "tests/simulation/crashes/crash_points.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/seeded_run.h"

namespace atsfs::sim {
namespace {

constexpr uint64_t rerun_one_in = 50;

// In processor time, so that a busy machine makes no difference. It takes a loop that never waits
// to get anywhere near.
void limit_the_run() {
  const itimerval limit{.it_interval = {}, .it_value = {.tv_sec = 300, .tv_usec = 0}};
  setitimer(ITIMER_PROF, &limit, nullptr);
}

void name_the_run(int signal) {
  std::string_view what = signal == SIGPROF ? "broken progress (it spins) in " : "crashed in ";
  for (std::string_view text : {what, std::string_view(run_label()), std::string_view("\n")}) {
    std::ignore = write(STDERR_FILENO, text.data(), text.size());
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void print(nlohmann::json line) {
#ifdef ATSFS_TEST_HOOKS
  line["reached"] = std::exchange(reached_counts(), {});
#endif
  fmt::print("{}\n", line.dump());
  std::fflush(stdout);
}

void run_seeds(uint64_t first, uint64_t count, RunOptions options) {
  for (uint64_t seed = first; seed < first + count; ++seed) {
    set_run_label(fmt::format("seed {}", seed));
    limit_the_run();
    RunSummary summary = run_seed(seed, options);
    bool is_rerun = seed % rerun_one_in == 0 && trace_detail() == Detail::none;
    nlohmann::json line{{"seed", seed},
                        {"hosts", summary.hosts},
                        {"seconds", summary.simulated / 1ms / 1e3},
                        {"requests", summary.requests},
                        {"takeovers", summary.takeovers},
                        {"fingerprint", summary.fingerprint},
                        {"reruns", int(is_rerun)}};
    if (is_rerun) {
#ifdef ATSFS_TEST_HOOKS
      auto counts = reached_counts();
#endif
      require(run_seed(seed, options).fingerprint == summary.fingerprint, "determinism",
              "a rerun differs");
#ifdef ATSFS_TEST_HOOKS
      reached_counts() = counts;
#endif
    }
    print(line);
  }
}

void run_scenario(const std::string& name, uint64_t first, uint64_t count) {
  for (uint64_t seed = first; seed < first + count; ++seed) {
    set_run_label(fmt::format("scenario {} seed {}", name, seed));
    limit_the_run();
    scenarios().at(name)(seed);
  }
  print({{"scenario", name}, {"runs", count}});
}

void run_crash_points(const std::string& name, uint64_t seed, bool thorough) {
  CrashPointTotals totals = enumerate_crash_points(name, seed, thorough);
  print({{"operation", name},
         {"steps", totals.steps},
         {"single_crashes", totals.single_crashes},
         {"double_crashes", totals.double_crashes}});
}

void list() {
  nlohmann::json line{{"operations", crash_point_operations()}};
  for (const auto& [name, scenario] : scenarios()) line["scenarios"].push_back(name);
  print(line);
}

int run(int argc, char** argv) {
  CLI::App app("Runs atsfs hosts against a simulated array, and checks every promise.");
  uint64_t seed = 1, count = 1;
  std::string name;
  bool thorough = false;
  RunOptions options;
  app.require_subcommand(1)->fallthrough();
  app.add_option("--seed", seed, "The first seed");
  app.add_option("--count", count, "How many seeds");
  app.add_flag_function(
      "-t,--trace",
      [](int64_t times) { set_trace_detail(times > 1 ? Detail::commands : Detail::requests); },
      "Print requests and faults; twice, the array's commands too");

  CLI::App* seeds = app.add_subcommand("seeds", "Random load and faults");
  seeds->callback([&] { run_seeds(seed, count, options); });
  seeds->add_flag("--check-in-use", options.check_in_use, "Also run check all the while");
  seeds->add_flag("--without-workers", options.without_workers, "No host has any");
  app.add_subcommand("scenario", "One directed scenario")
      ->callback([&] { run_scenario(name, seed, count); })
      ->add_option("name", name)
      ->required()
      ->check(CLI::IsMember(scenarios()));
  CLI::App* crash = app.add_subcommand("crash-points", "Crash at every step of one operation");
  crash->callback([&] { run_crash_points(name, seed, thorough); });
  crash->add_option("operation", name)->required()->check(CLI::IsMember(crash_point_operations()));
  crash->add_flag("--thorough", thorough, "Every pair of manners, as well as every pair of steps");
  app.add_subcommand("list", "Name the scenarios and operations")->callback(list);

  for (int signal : {SIGABRT, SIGPROF}) std::signal(signal, name_the_run);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace atsfs::sim

int main(int argc, char** argv) {
  atsfs::play_a_newer_version();
  return atsfs::sim::run(argc, argv);
}
