// Shows that a plain backup which a receive left half changed is otherwise still the stream's base.
//
// A digest is the sum of a hash of each page that is not zeros. So it follows a change at the cost
// of reading what changes. Extended attributes keep it, with the identity that it belongs to.
#pragma once

#include "cli/incoming_stream.h"

namespace atsfs::cli {

// `file` is the base, and is about to be changed. It is read whole if it has no digest yet.
Status note_what_stays(int file, const StreamHeader& header, const ChangedRanges& changed);
bool is_what_stays_noted(int file, const StreamHeader& header);
// It reads all of the file.
Result<bool> has_what_stays(int file, const StreamHeader& header, const ChangedRanges& changed);
// `file` has been given all of the stream.
Status note_new_digest(int file, const StreamHeader& header, const ChangedRanges& changed);

}  // namespace atsfs::cli
