// Whether an earlier incarnation of this host made a change to a name or an attribute.
#pragma once

#include "claim/claim.h"
#include "claim/commit_note.h"

namespace atsfs {

// The attempt to write `next` over `version` of the record at `address`.
template <typename R>
CommitNote::Attempt describe_attempt(Session& session, FileId file, Sector address,
                                     uint64_t version, const R& next) {
  SectorBytes bytes;
  encode(next, session.geometry(), address, {version + 1, session.self()}, bytes);
  return {.file = file,
          .xattr_sector = address == session.geometry().inode(file.index) ? 0 : address.value,
          .version = version,
          .checksum = open_envelope(bytes)->checksum};
}

// The note's author has been recovered, so its command has landed or never will. Code::io if the
// daemon died with that command on its way, and others have since written the record too often.
Task<Result<bool>> was_committed(Session& session, CommitNote note);

}  // namespace atsfs
