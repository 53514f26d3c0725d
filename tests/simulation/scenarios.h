// Directed stories: the customer's three failures, timed fencing, and docs/testing.md's traps.
// The seed varies only their timing. Each returns only if every promise was kept.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace atsfs::sim {

using Scenario = void (*)(uint64_t seed);

std::map<std::string, Scenario>& scenarios();

}  // namespace atsfs::sim

#define SCENARIO(name)                                                                    \
  void name(uint64_t seed);                                                               \
  [[maybe_unused]] const bool name##_is_listed = scenarios().emplace(#name, name).second; \
  void name(uint64_t seed)
