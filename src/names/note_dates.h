// Writing the dates of layout/file_notes.h.
#pragma once

#include "claim/host_session.h"
#include "layout/file_notes.h"

namespace atsfs {

// Before the change that will give the record that version.
Task<Status> write_date(HostSession& session, FileId file, NoteKind kind, uint64_t version);
// Takes back those up to that version.
Task<Status> erase_dates(HostSession& session, FileId file, NoteKind kind, uint64_t version);

}  // namespace atsfs
