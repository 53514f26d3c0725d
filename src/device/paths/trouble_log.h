// Tells the log of commands that an array has failed or keeps turning away, as evidence for its
// vendor. A failing array has no end of them, so most are only counted.
#pragma once

#include "base/runtime.h"
#include "device/scsi/path.h"

namespace atsfs {

class TroubleLog {
 public:
  explicit TroubleLog(Runtime& runtime) : runtime_(runtime) {}

  // `busy_since` belongs to the command, and is kept through its attempts.
  void note(const Path& path, const Command& command, const Reply& reply,
            std::optional<Instant>& busy_since);

 private:
  Runtime& runtime_;
  Instant quiet_until_ = Instant::min();
  uint64_t untold_ = 0;
};

}  // namespace atsfs
