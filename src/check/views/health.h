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
  uint64_t files = 0, directories = 0, damaged_files = 0;
  uint64_t indexes_in_use = 1;  // the root's too
  uint64_t provisioned_bytes = 0;
  uint64_t blocks_being_freed = 0;
  uint64_t zeroed_blocks = 0;  // free, in unowned regions; from a sample on a large volume
  std::vector<Warning> warnings;
};

Task<Result<VolumeStatus>> survey_status(const Reader& reader);
Health health_of(const std::vector<Warning>& warnings);

}  // namespace atsfs::check
