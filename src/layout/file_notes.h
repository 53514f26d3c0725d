// What a mender must know of a file is noted outside the page of its
// lease and inode. A note is an attribute with no name, in any of the file's xattr records. It has
// a version of the record that it is about, and of each kind the highest counts.
//
// - A date is written before the change that it announces, so it is never behind.
// - A copy is written afterwards, and gives way to anything that needs its room. It may be old or
//   missing, so mend/file_verdict.h believes only what other records bear out.
#pragma once

#include <optional>

#include "layout/file.h"

namespace atsfs {

enum class NoteKind : uint8_t {
  date_of_rights = 1,      // the inode has had its owner and mode since that version
  date_of_protection = 2,  // the lease may be protected from that version on
  copy_of_inode = 3,
  copy_of_lease = 4,  // its tickets and its handoff
};

struct FileNote {
  NoteKind kind{};
  uint64_t version = 0;  // 0 if there is no such note
  std::string copy;

  static void fields(auto& codec, auto& self) { codec(self.kind, self.version, self.copy); }
};

FileNote find_note(const XattrRecord& record, NoteKind kind);
void put_note(XattrRecord& record, const FileNote& note);
bool erase_note(XattrRecord& record, NoteKind kind);
// Drops copies until the record fits in its sector. False if it still does not.
bool make_room(XattrRecord& record);

FileNote note_of(const Stamped<InodeRecord>& inode);
FileNote note_of(const Stamped<LeaseRecord>& lease);
std::optional<Stamped<InodeRecord>> inode_in(const FileNote& note, const Geometry& geometry);
std::optional<Stamped<LeaseRecord>> lease_in(const FileNote& note, const Geometry& geometry);

// What a file gets if nobody knows its rights.
Ownership only_for_root(FileKind kind);

}  // namespace atsfs
