// Two hooks for tests. Both compile to nothing unless ATSFS_TEST_HOOKS is set.
//
//   if (guard("replay_checks_tenure")) ...   true, unless a test has removed that guard to show
//                                            that a check then goes red
//   reached("recoverer_replaced");           counts a rare path
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace atsfs {

#ifdef ATSFS_TEST_HOOKS
bool guard(std::string_view name);
void reached(std::string_view name);

// For the calling thread. It starts as the environment variable ATSFS_REMOVE_GUARD says.
void remove_guard(std::string name);
std::map<std::string, uint64_t, std::less<>>& reached_counts();
#else
constexpr bool guard(std::string_view) { return true; }
constexpr void reached(std::string_view) {}
#endif

}  // namespace atsfs
