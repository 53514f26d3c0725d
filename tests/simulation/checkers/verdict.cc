#include "tests/simulation/checkers/verdict.h"

#include <cstdio>
#include <cstdlib>

namespace atsfs::sim {
namespace {

std::string present_label = "this run";

}  // namespace

void set_run_label(std::string label) { present_label = std::move(label); }
const std::string& run_label() { return present_label; }

void report_broken(std::string_view promise, std::string_view evidence) {
  std::fflush(stdout);
  fmt::print(stderr, "broken {} in {}: {}\n", promise, present_label, evidence);
  std::_Exit(broken_promise_exit_code);
}

}  // namespace atsfs::sim
