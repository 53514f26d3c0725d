// Changes through a node that is old (nodes.h).
//
// A change goes where the kernel says, or nowhere. Through an old node, a write may be an append
// that was placed by the wrong size, and an ftruncate may be the kernel's own, back to that size.
// At the true end both readings agree. Anywhere else we do not guess but ask again: we raise the
// kernel's size and answer EINTR. An append then comes back at the true end, so whatever comes back
// with the same offset and bytes was meant so. No notice lowers a size, so after a shrink the
// answer is EBUSY, until the next lock. A write below every size that the kernel may have is no
// append, and needs none of this. With so many requests out that the kernel may be holding an
// append back, no repetition can be believed: a write gets EINTR until that is over, or EBUSY after
// 10 s.
//
// No guest meets this: QEMU's whole sectors go as they are, unless they have O_APPEND. It repeats
// its other writes, so those are asked for again even after a shrink. Its seek to the end makes the
// node current, but a fence can make it old again, and QEMU does not seek at a resume.
// Only its executable earns it that trust, since any program can take its name or its locks.
// Nor does the trust cover data that another has added beyond the end that it knows.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// For a change whose place is surely its caller's. `end` is the size that it may leave, at most.
// It must begin before the next wait, and end_change() must follow it.
Task<Result<Nodes::Move>> begin_change(Filesystem& filesystem, Opening& opening,
                                       uint64_t end = UINT64_MAX);
// Before the answer to a change, whatever its outcome. end_change() does it for the whole file.
Task<> drop_changed_pages(Filesystem& filesystem, Opening& opening, ByteRange range);
// Counts a change that has ended, and makes it durable if its descriptor asks for that.
Task<Status> end_change(Filesystem& filesystem, Opening& opening, Status outcome);

// The guests' path. Such a write is no append and moves no end, so it may go straight to its
// Handle.
bool is_overwrite(const Filesystem& filesystem, const Opening& opening, uint64_t end,
                  bool may_append);
// By its descriptor's flags, and by who makes it.
enum class WriteKind { is_placed, may_append, appends };
Task<Status> write_checked(Request request, Opening& opening, uint64_t offset, Buffers from,
                           WriteKind kind);
// Before the answer to any write that has succeeded. It costs nothing unless the node may lag.
Task<> pass_on_write(Filesystem& filesystem, Opening& opening, uint64_t end);
// Before it is answered.
void note_failed_write(Filesystem& filesystem, const Opening& opening);
// At an open for writing, so that a new descriptor's truncates are not doubted for what went
// before.
Task<> limit_lag(Filesystem& filesystem, Opening& opening);
// Neither of these is made again by the next daemon, for others may have written since.
Task<Status> ftruncate_checked(Request request, Opening& opening, uint64_t size);
// For truncate(2) and O_TRUNC, which the kernel never makes of its own accord.
Task<Status> truncate_as_told(Request request, Opening& opening, uint64_t size);

// Before an open. No lookup can replace an export's root, but while nobody has it open no append
// can be on its way, so it is as good as new once the kernel has the size.
Task<Status> renew_unused_root(Request request);
// Before a lock is granted, since its holder must be able to write. That holds no lock of the
// kernel's, so an append may be on its way, and the node is only made like one that has grown.
Task<> lower_shrunk_node(Filesystem& filesystem, Opening& opening);
// Before the answer to lseek(SEEK_END), which holds the inode's lock. So does an append, from when
// it is placed until it has been sent. So every later one is placed by the size that this gives.
Task<> renew_node(Request request, const Opening& opening, const Attributes& found);

// The request holds the inode's lock. But an append lets go of that before it has reached us, if
// the size rises as it is placed, and so may still be on its way.
bool follows_every_append(Request request, const Opening& opening);

}  // namespace atsfs::fuse
