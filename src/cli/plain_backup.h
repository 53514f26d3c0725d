// `atsfs receive` into a file that is on no volume, and so can have no snapshot.
//
// An extended attribute says which snapshot the file is, and what its time was then. Under its own
// name the file is always one whole snapshot. A full stream makes a new file, which takes the old
// one's place. Changes go into the file itself. Meanwhile it is IMAGE.receiving, and the verified
// stream lies beside it, so that the next receive can finish them, if nothing else has changed.
#pragma once

#include <filesystem>

#include "cli/file_holds.h"
#include "cli/incoming_stream.h"

namespace atsfs::cli {

// For a file that has just been given all of that stream.
Status mark_plain_backup(int file, const StreamHeader& header);
// Copies the backup at `path`, which must hold the stream's base, into the empty `file`.
Status copy_plain_backup(const std::filesystem::path& path, int file, const StreamHeader& header);
// `file` is from hold_alone(path).
Status update_plain_backup(const std::filesystem::path& path, const LockedFile& file,
                           IncomingStream& stream);
// For a name that seems free: its file may only be away.
Status check_nobody_is_changing(const std::filesystem::path& path);
// Finishes a receive that was cut off while it changed the file, and says what that brought.
Result<std::optional<StreamHeader>> finish_plain_backup(const std::filesystem::path& path,
                                                        bool shows_progress);

}  // namespace atsfs::cli
