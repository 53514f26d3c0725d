// All hosts' rates, from their status pages, in the form that `atsfs top` prints.
#pragma once

#include <map>

#include "cli/report.h"

namespace atsfs::cli {

class FleetRates {
 public:
  explicit FleetRates(const check::Reader& reader) : reader_(reader) {}

  // {"hosts": [...], "images": [...]}: those that wait first, and then the busiest.
  Task<Result<Json>> read(size_t most_images);

 private:
  const check::Reader& reader_;
  std::map<FileId, std::string> paths_;
};

}  // namespace atsfs::cli
