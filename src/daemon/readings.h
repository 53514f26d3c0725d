// The one list of a daemon's numbers, behind both `atsfs status` and the metrics.
#pragma once

#include <string>
#include <vector>

#include "daemon/rejoiner.h"
#include "guest/activity.h"

namespace atsfs {

struct Reading {
  enum class Kind {
    total,  // most start again from zero at a rejoin, as they would at a restart
    level,
  };

  std::string name;
  Kind kind;
  double value;
  std::string help;
};

std::vector<Reading> take_readings(const Rejoiner& rejoiner, Activity& activity);

}  // namespace atsfs
