// With Feature::dated_rights, each change of an owner or mode is preceded by a note outside the
// inode's page: the version that the inode will then have. So a mender can tell whether a copy of a
// destroyed inode has the latest rights. The note is an attribute with no name, in any of the
// file's xattr records, and the highest counts. journal/bugs/a-mended-inode-had-old-rights.md says
// why.
#pragma once

#include "layout/file.h"

namespace atsfs {

uint64_t rights_date(const XattrRecord& record);  // 0 if it has none
void set_rights_date(XattrRecord& record, uint64_t inodes_version);

// What a file gets if nobody knows its rights.
Ownership only_for_root(FileKind kind);

}  // namespace atsfs
