// The ages of a volume's daily backups, as `atsfs backup join` last told them. The daemon only
// remembers that, so the ages keep rising if the backups or the timer stop.
#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "guest/host.h"

namespace atsfs {

class BackupMetrics {
 public:
  // Adds the command "backup-report".
  explicit BackupMetrics(Host& host);
  BackupMetrics(const BackupMetrics&) = delete;

  std::vector<prometheus::MetricFamily> families() const { return families_; }

 private:
  Task<Result<Json>> take_report(Json request);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace atsfs
