#include "tests/simulation/scenarios.h"

namespace atsfs::sim {

std::map<std::string, Scenario>& scenarios() {
  static std::map<std::string, Scenario> all;
  return all;
}

}  // namespace atsfs::sim
