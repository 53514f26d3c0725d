// Whether all is well with a volume and, if not, what to do.
#pragma once

#include <string>
#include <vector>

#include "check/views/survey.h"

namespace atsfs::check {

// The values are the exit codes that monitoring systems expect.
enum class Health { ok = 0, warning = 1, critical = 2 };

struct Warning {
  Health level = Health::warning;
  std::string code;  // for scripts; it does not change
  std::string message;
  std::string next_step;
};

struct VolumeStatus {
  HostSurvey hosts;
  FileCount count;  // with no time if it has just been made
  uint64_t damaged_files = 0;
  uint64_t blocks_being_freed = 0;
  uint64_t zeroed_blocks = 0;  // free, in unowned regions; from a sample on a large volume
  std::vector<Warning> warnings;
};

// What the daemon on this machine knows better than its page.
struct LocalHost {
  std::string name;
  std::set<FileIndex> suspects;
};

Task<Result<VolumeStatus>> survey_status(const Reader& reader, LocalHost local = {});
Health health_of(const std::vector<Warning>& warnings);

}  // namespace atsfs::check
