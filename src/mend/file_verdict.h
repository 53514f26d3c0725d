// What a destroyed inode or lease becomes, once every host has answered. No I/O.
// journal/mended-fields.md has every field, with its proof and its safe value.
#pragma once

#include <optional>
#include <vector>

#include "layout/bucket.h"
#include "layout/file.h"
#include "layout/pages.h"

namespace atsfs::mend {

struct FileEvidence {
  FileIndex index;
  std::optional<LeaseRecord> lease;      // sound, or from the hosts that hold it
  std::optional<InodeRecord> copy;       // the latest that a live host has seen, or a note has
  std::vector<NameEntry> entries;        // that lead to this index
  std::optional<RootPage> root;          // of whichever generation last wrote one
  uint32_t last_generation = 0;          // of the root page, the bucket or locks, and the xattrs
  std::optional<LeaseRecord> old_lease;  // likewise the latest copy, if nobody holds it

  uint32_t generation() const { return lease ? lease->generation : last_generation; }
};

// Nothing if the file may have a name that nobody knows. No file that has data or an entry is ever
// called deleted, unless a host has seen it so.
std::optional<InodeRecord> inode_after(const FileEvidence& evidence, const Geometry& geometry);

// The later of two copies of a lease, or the first. A release ends its tenure, so its tickets count
// even if it never reached the LUN, and the other copy has a higher version.
Stamped<LeaseRecord> join_copies(const Stamped<LeaseRecord>& first,
                                 const Stamped<LeaseRecord>& second);

// `inode` is sound or mended, or none if only the holders know the file.
LeaseRecord lease_after(const FileEvidence& evidence, const std::optional<InodeRecord>& inode,
                        uint32_t random);

}  // namespace atsfs::mend
