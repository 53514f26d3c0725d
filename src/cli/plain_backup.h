// `atsfs receive` into a file that is on no volume, and so can have no snapshot.
//
// An extended attribute says which snapshot the file is, and what its time was then. Under its own
// name the file is always one whole snapshot. While it is being changed it is IMAGE.receiving, and
// the verified stream lies beside it, so that the next receive can finish the change.
#pragma once

#include <filesystem>

#include "cli/incoming_stream.h"

namespace atsfs::cli {

// For a file that has just been given all of that stream.
Status mark_plain_backup(int file, const StreamHeader& header);
// `file` is `path`, and is held for writing.
Status update_plain_backup(const std::filesystem::path& path, int file, IncomingStream& stream);
// Finishes a receive that was cut off while it changed the file, and says what that brought.
Result<std::optional<StreamHeader>> finish_plain_backup(const std::filesystem::path& path,
                                                        bool shows_progress);

}  // namespace atsfs::cli
