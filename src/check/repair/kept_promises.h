// A repair stands in for the replay of a host that was never recovered, so it too must find the
// writes that were answered on a promise: see layout/promises.h.
#pragma once

#include "check/reading/journals.h"

namespace atsfs::check {

struct SettledRecords {
  std::vector<SequencedRecord> records;  // with an `own` for each open promise that was kept
  bool is_in_doubt = false;              // some promised pages cannot be read, or not steadily
};

// For the records of one file in one tenure. It writes nothing.
Task<Result<SettledRecords>> settle_promises(const Reader& reader, Records records);

}  // namespace atsfs::check
