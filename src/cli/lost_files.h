// The files that a host was writing when it was lost, for `atsfs ls --lost-by`.
#pragma once

#include <map>
#include <string>

#include "check/reading/reader.h"
#include "layout/file.h"

namespace atsfs::cli {

// Those that it never released, and that nobody has written since. While it is silent or being
// taken over, all that it holds count. Each has the ticket of its last hold.
Task<Result<std::map<FileIndex, Ticket>>> find_lost_files(const check::Reader& reader,
                                                          std::string host);
// That ticket, of every file.
Task<Result<std::map<FileIndex, Ticket>>> find_last_tickets(const check::Reader& reader);

}  // namespace atsfs::cli
