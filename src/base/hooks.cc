#include "base/hooks.h"

#ifdef ATSFS_TEST_HOOKS
#include <cstdlib>

namespace atsfs {
namespace {

std::string& removed_guard() {
  static const char* const from_environment = std::getenv("ATSFS_REMOVE_GUARD");
  thread_local std::string name = from_environment ? from_environment : "";
  return name;
}

}  // namespace

bool guard(std::string_view name) { return name != removed_guard(); }
void remove_guard(std::string name) { removed_guard() = std::move(name); }

void reached(std::string_view name) {
  auto& counts = reached_counts();
  auto found = counts.find(name);
  if (found == counts.end()) found = counts.emplace(name, 0).first;
  ++found->second;
}

std::map<std::string, uint64_t, std::less<>>& reached_counts() {
  thread_local std::map<std::string, uint64_t, std::less<>> counts;
  return counts;
}

}  // namespace atsfs
#endif
