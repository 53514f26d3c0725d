// What `atsfs format` borrows from `atsfs qualify`.
#pragma once

#include <string>
#include "cli/command.h"

#include "base/result.h"
#include "volume/format.h"

namespace atsfs::cli {

// The essentials of `atsfs qualify`, for a LUN that is about to be formatted.
Status qualify_for_format(const std::string& url, FormatOptions& format, bool provoke);
CLI::Option* add_provoke_flag(CLI::App& app, bool& provoke);

// For a format with no checks, which would otherwise take the only LUN that answers in time.
Status require_one_lun(const std::string& url);

}  // namespace atsfs::cli
