// What the file table says about one file. Reading it needs no lease, and the answer may be out of
// date as soon as it is given.
#pragma once

#include "claim/host_session.h"
#include "layout/file.h"

namespace atsfs {

// A lease and its inode, in one read.
struct FileRecords {
  LeaseRecord lease;
  InodeRecord inode;  // blank if it is of another generation

  bool is_linked() const { return lease.in_use && inode.linked; }
};

Result<FileRecords> decode_file(std::span<const uint8_t> pair, const Geometry& geometry,
                                FileIndex index);
// Code::stale unless that generation is in use.
Task<Result<FileRecords>> read_file(HostSession& session, FileId file);
// Raises `reuse_count`: see image/views.h. For the writer, at any time.
Task<Status> outdate_views(HostSession& session, FileId file);
Error file_is_gone();
Error file_is_protected();
Error map_is_incomplete();

inline bool is_generation(const LeaseRecord& lease, FileId file) {
  return lease.in_use && lease.generation == file.generation;
}

}  // namespace atsfs
