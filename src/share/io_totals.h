// Reads and writes, as the scheduler counts them.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace atsfs {

struct IoTotals {
  uint64_t requests = 0, bytes = 0;
  Duration time{};  // that those took
};

// The part of a meter's totals that guests have sent to the array.
class GuestsTraffic {
 public:
  // The meter counts these too: a chore's request, and a wait for a debt.
  void leave_out(IoTotals traffic) {
    accounted_.requests += traffic.requests;
    accounted_.bytes += traffic.bytes;
    accounted_.time += traffic.time;
  }

  // What `metered` has gained since the last call, without those.
  IoTotals take(IoTotals metered) {
    const IoTotals before = std::exchange(accounted_, metered);
    return {metered.requests - std::min(before.requests, metered.requests),
            metered.bytes - std::min(before.bytes, metered.bytes),
            std::max(metered.time - before.time, 0ns)};
  }

 private:
  IoTotals accounted_;
};

}  // namespace atsfs
