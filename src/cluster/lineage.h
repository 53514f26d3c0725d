// Which incarnations of a host a guest may pass between. cluster/succession.h has the rule.
#pragma once

#include <cstdint>

namespace atsfs {

// If two incarnations have the same Lineage, no peer took the host over between them.
struct Lineage {
  // Drawn anew when the LUN is another or has gone back in time, or nothing is known of the past.
  // Not even a file's id carries over from one history to the next.
  uint64_t history = 0;
  uint64_t breaks = 0;

  bool operator==(const Lineage&) const = default;
};

}  // namespace atsfs
