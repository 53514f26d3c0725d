// What a conversion from format 1 does to the tables, in order.
//
// When a step runs, every host has unmounted or been recovered, so no journal holds anything, and
// every claim is void. Nothing else writes to the LUN. The steps before it are complete and
// durable, and what it writes is flushed after it.
//
// A step may be cut off anywhere, with garbage in the physical sectors that it was writing, and is
// then run again from its start. It leaves alone what it finds damaged, for 'check --repair'.
#pragma once

#include <span>

#include "claim/session.h"

namespace atsfs {

struct ConversionStep {
  const char* what;  // for the operator, as in "converting the maps"
  Task<Status> (*run)(Session& session);
  // Optional, and only reads. It runs before any step, while a refusal still leaves format 1.
  Task<Status> (*check)(Session& session) = nullptr;
};

std::span<const ConversionStep> conversion_steps();

}  // namespace atsfs
