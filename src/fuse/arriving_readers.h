// A guest that brings memory may rely on a file that it only reads, and no ticket is that file's.
// So something else must show that the file is as that memory knows it:
//
// - it is listed in a ticket that the guest has brought for some file, and stands as listed;
// - the guest gets another file of the volume from a running source, or by the operator's word. A
//   source is resumed with all its files of a volume or with none;
// - the file is declared a medium; or
// - libvirt's hook judges that guest.
//
// It is asked once, as the guest takes the file up. Until then image/early_reads.h notices a write.
// See journal/bugs/bare-guest-on-a-changed-base.md.
#pragma once

#include "fuse/request.h"
#include "image/snapshot_id.h"

namespace atsfs::fuse {

// After an arriving guest's first open of a file: keeps the list that came with its ticket.
void note_brought_list(Host& host, const Opening& opening);

// Code::superseded unless one of the above holds, or the opening is no such reader's.
Task<Status> admit_arriving_reader(Filesystem& filesystem, Opening& opening);
// The same, for the seek with which QEMU opens a file. One that loads its state makes no other
// call before it runs.
Task<Status> admit_if_it_loads_state(Filesystem& filesystem, Opening& opening);
// For the lock of a guest that boots. With -loadvm it has memory all the same.
Task<Status> admit_if_it_has_loadvm(Filesystem& filesystem, Opening& opening);

// A snapshot may have been made again under its name. Its opening has no state, so a guest that
// brings memory is judged at each such call. One that is still opening its files, and has none
// here yet, is left to the seek of its switchover.
enum class SnapshotCall { open, seek };
Task<Status> admit_to_a_snapshot(Filesystem& filesystem, Process guest, uid_t user,
                                 SnapshotId snapshot, SnapshotCall call);

}  // namespace atsfs::fuse
