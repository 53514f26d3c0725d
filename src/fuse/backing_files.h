// The daemon locks a guest's backing files for it, if its QEMU takes no locks. It cannot tell
// those from a medium that a manager rewrites before it changes it, so such a one has a mark.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// After an open, for a guest that may take no locks: keeps writers off a file that it only reads.
Task<Status> lock_for_guest(Opening& opening, bool is_for_writing);
// Before that. A running guest that opens a base to write it is committing into it.
Task<> note_commit(Request request, Opening& opening, bool is_for_writing);
// As an opening closes, and before its lease ends. After a commit, the file is a base again.
Task<> lock_after_a_commit(Opening& closing);
// A qcow2 header says which file lies beneath it. That tells a base from a disk that a guest with
// no locks is only waiting for, or looks into on purpose. Both give Code::busy if a base has a
// writer. This is for after each open by a guest that boots, which may open either file first.
Task<Status> check_named_bases(Filesystem& filesystem, Process guest);
// This is for a guest that takes up a file that it only reads, as when it has been restored.
Task<Status> lock_if_named_as_a_base(Filesystem& filesystem, Opening& base);
// Before each read for which Opening::may_be_an_unlocked_base(). No header need name a base, but a
// guest that reads one relies on it. So it gets its lock now, or else Code::busy from now on.
Task<Status> lock_before_a_read(Request request, Opening& opening, uint64_t offset);
// After each first open by a guest that brings memory, and may stay paused for long. It notes how
// the file stands, and keeps writers off each base that a header names.
Task<> keep_bases_of_an_arrival(Filesystem& filesystem, Opening& opening);
// Before one of QEMU's locks. Until it runs, a QEMU that arrives does not lock writers out.
Task<Status> note_guests_lock(Filesystem& filesystem, Opening& opening, ByteRange range);
// The guest wants to write the file, or takes locks and so can speak for itself.
Task<Status> unlock_for_guest(Opening& opening);
// Before the first change through an opening of a guest. That guest runs, so a file that it has
// open only to read, with no locks, is not its own disk, waiting for a switchover or left after
// one. A later change would not show that: a source writes one disk as it gives up another. But a
// file that the guest formats becomes an overlay only later, so its growth counts until a base is
// found.
Task<> lock_backing_files(OpenFiles& files, Opening& changing);

}  // namespace atsfs::fuse
