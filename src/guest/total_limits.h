// Holds all images of a directory, on all hosts, to one limit. On each host they share a Limiter,
// which has what the other hosts leave, or an equal part among those that want more.
#pragma once

#include <map>

#include "base/files.h"
#include "guest/limiter.h"
#include "share/scheduler.h"

namespace atsfs {

struct TotalLimit {
  FileId directory;
  Caps caps;  // empty if there is none
};

class TotalLimits {
 public:
  // Null for no limit. A limit that has changed gets a new one.
  std::shared_ptr<Limiter> limiter_of(TotalLimit limit);
  void look(Instant now, Duration elapsed, Scheduler& scheduler);

 private:
  struct Measure {
    double part = 0;  // of the limit, that is used here
    Instant wants_more_until = Instant::min();

    uint16_t note(Instant now, double rate, uint64_t limit, bool is_in_debt);
  };
  struct Account {
    Caps caps;
    std::shared_ptr<Limiter> limiter;
    Measure requests, bytes;
  };

  std::map<FileId, Account> accounts_;
};

}  // namespace atsfs
