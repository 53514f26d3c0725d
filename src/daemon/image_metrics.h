// The metrics that name images: those of the 200 open ones that have had most requests. And those
// of their directories' quotas.
#pragma once

#include <prometheus/metric_family.h>

#include <map>

#include "guest/host.h"

namespace atsfs {

std::string label_of(const std::string& path);

class ImageMetrics {
 public:
  explicit ImageMetrics(Host& host) : host_(host), naming_(host.loop()) {}

  // A scrape never waits for the array. So an image shows from the scrape after its first.
  std::vector<prometheus::MetricFamily> families();
  Task<> stop();

 private:
  struct Name {
    std::string label;
    Instant read_at;
  };

  Task<> read_names(std::vector<FileId> files);

  Host& host_;
  std::map<FileId, Name> names_;
  TaskGroup naming_;
  bool stopping_ = false;
};

}  // namespace atsfs
