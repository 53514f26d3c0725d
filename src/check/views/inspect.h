// Finds any one record by what it is, or by its sector, and shows it as it is on the disk.
#pragma once

#include <string>
#include <vector>

#include "check/reading/reader.h"
#include "check/views/record_json.h"

namespace atsfs::check {

// One line for each kind, with the arguments that it takes.
extern const std::string_view inspect_usage;

// `words` is a kind and its arguments, such as {"lease", "/vms/web.raw"}. The answer is a list,
// because some things take several records, and pages have two copies.
Task<Result<OrderedJson>> inspect(const Reader& reader, std::vector<std::string> words);

}  // namespace atsfs::check
