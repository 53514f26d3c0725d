#include "daemon/backup_metrics.h"

namespace atsfs {

using prometheus::MetricFamily;
using prometheus::MetricType;

BackupMetrics::BackupMetrics(Host& host) {
  host.add_command("backup-report", std::bind_front(&BackupMetrics::take_report, this));
}

Task<Result<Json>> BackupMetrics::take_report(Json request) {
  using Failed = std::vector<std::pair<std::string, double>>;
  MetricFamily rounds{"atsfs_backup_round_timestamp_seconds",
                      "When a daily job's last complete round began", MetricType::Gauge};
  MetricFamily counts{"atsfs_backup_failed_files", "Files that have failed in that round",
                      MetricType::Gauge};
  MetricFamily files{"atsfs_backup_last_good_timestamp_seconds",
                     "The newest good backup of each of those, for the 100 oldest",
                     MetricType::Gauge};
  CO_ASSIGN(const auto jobs, field<std::vector<Json>>(request, "jobs"));
  for (const Json& job : jobs) {
    CO_ASSIGN(const auto directory, field<std::string>(job, "directory"));
    CO_ASSIGN(const auto destination, field<std::string>(job, "destination"));
    CO_ASSIGN(const double good_since, field<double>(job, "good_since"));
    CO_ASSIGN(const double failures, field<double>(job, "failures"));
    CO_ASSIGN(const Failed failed, field<Failed>(job, "failed"));
    const std::vector<prometheus::ClientMetric::Label> labels{{"directory", directory},
                                                              {"destination", destination}};
    rounds.metric.push_back({.label = labels, .gauge = {good_since}});
    counts.metric.push_back({.label = labels, .gauge = {failures}});
    for (const auto& [path, last_good] : failed) {
      files.metric.push_back({.label = labels, .gauge = {last_good}});
      files.metric.back().label.push_back({"file", path});
    }
  }
  families_ = {rounds, counts, files};
  co_return Json::object();
}

}  // namespace atsfs
