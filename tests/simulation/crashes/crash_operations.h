// The operations whose every step is a crash point.
#pragma once

#include <span>

#include "tests/simulation/stage.h"

namespace atsfs::sim {

struct CrashOperation {
  const char* name;
  // Sets the scene, and returns what sets host 0 to work without waiting for it.
  std::function<void()> (*prepare)(Stage& stage);
  bool is_long = false;  // so only a thorough run tries every manner at every step
  uint8_t workers = 0;
};

std::span<const CrashOperation> crash_operations();

}  // namespace atsfs::sim
