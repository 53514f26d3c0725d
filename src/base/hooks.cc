#include "base/hooks.h"

#ifdef ATSFS_TEST_HOOKS
#include <cstdlib>
#include <fstream>

namespace atsfs {
namespace {

std::string& removed_guard() {
  static const char* const from_environment = std::getenv("ATSFS_REMOVE_GUARD");
  thread_local std::string name = from_environment ? from_environment : "";
  return name;
}

// For a test in another process, which cannot read the counts.
void tell_test(std::string_view name) {
  static const char* const file = std::getenv("ATSFS_REACHED_FILE");
  if (file) std::ofstream(file, std::ios::app) << name << '\n';
}

}  // namespace

bool guard(std::string_view name) { return name != removed_guard(); }
void remove_guard(std::string name) { removed_guard() = std::move(name); }

void reached(std::string_view name) {
  auto& counts = reached_counts();
  auto found = counts.find(name);
  if (found == counts.end()) found = counts.emplace(name, 0).first;
  if (++found->second == 1) tell_test(name);
}

std::map<std::string, uint64_t, std::less<>>& reached_counts() {
  thread_local std::map<std::string, uint64_t, std::less<>> counts;
  return counts;
}

}  // namespace atsfs
#endif
