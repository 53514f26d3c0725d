// Tests whether a LUN can keep atsfs's promises, by what it does and not by what it says.
//
// Invariants:
// - Nothing is changed until every path has been seen to lead to the same LUN, and no session
// carries
//   anything until it has been seen to lead there too.
// - A LUN that has keys, a reservation or an atsfs volume is only read.
// - So is one that holds other data, unless the caller vouches that nobody is using it.
// - Otherwise the tests write only to one small window, and put its content back. A tag keeps
//   other trials out meanwhile: see tag.h.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/path.h"

namespace atsfs::qualify {

// The same number gives the same path identity. Numbers 0 and 1 have different initiator names,
// if the array admits two. `place` is that of a URL or a kernel path in their list.
using PathMaker = std::function<Result<std::unique_ptr<Path>>(uint32_t identity, uint32_t place)>;

struct Options {
  bool essentials_only = false;  // without the measurements
  bool reservations = true;      // false for timed fencing
  bool force = false;            // nobody is using the data that the LUN holds
  bool provoke = false;          // try for SCST's deadlock, which hangs the whole target
  uint32_t registrations = 256;  // how many to try to fit
  uint32_t urls = 1;             // whose active ones the identities take in turn
  // If not 0, there are only this many identities, and connect() does not log in anew.
  uint32_t kernel_paths = 0;
};

enum class Verdict { passed, failed, not_tested };

struct Finding {
  std::string check;
  Verdict verdict;
  std::string detail;
  Duration took{};
};

enum class Occupancy { free, holds_data, holds_volume, foreign_keys, abandoned_trial };

const char* reason_not_to_test(Occupancy occupancy);  // with the next step; null if free

struct Report {
  std::string description, model;  // as in DeviceInfo
  uint64_t bytes = 0;              // 0 if a reservation hides it
  LunTraits traits;
  bool has_alua = false;
  Occupancy occupancy = Occupancy::free;
  std::vector<Finding> findings;
  bool fencing_was_out_of_reach = false;  // it takes two identities
  bool may_deadlock = false;              // it may be SCST, and was not provoked
  bool replaced_a_trial = false;          // a write of which may be on its way
  uint64_t drains_on = 0;  // the LUN's fingerprint, if a preemption alone was shown to drain

  // Failed if any check failed; passed only if the LUN was free to be tested.
  Verdict verdict() const;
  // Known defects of this kind of array that no check has provoked, each with the next step.
  std::vector<std::string> warnings() const;
};

// Code::invalid if the paths lead to more than one LUN. qualify() begins with this.
Task<Status> require_one_lun(Runtime& runtime, PathMaker make_path, Options options);

Task<Result<Report>> qualify(Runtime& runtime, PathMaker make_path, Options options);

}  // namespace atsfs::qualify
