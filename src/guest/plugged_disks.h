// Tells a disk that a guest's memory knows of from one that is plugged in later, which needs no
// ticket.
//
// libvirt calls no hook for the second kind. So its hook lists the first kind, in a file that the
// daemon of any volume can read: /run/atsfs/domains/BIRTH, or BIRTH-PID where births are not
// unique. That is a JSON object, which has a list of paths within each volume, by the volume's id.
//
// Paths are listed, and not files, because QEMU opens a disk again by its name. Another file that
// has got that name has not been plugged in.
//
// Beside it, NAME.records says where the hook keeps that VM's XML. It is a JSON array of requests
// for note_given (daemon/record_commands.h), each with the "control_socket" to send it to.
// NAME.save is the daemon's, for the hook: see note_save().
#pragma once

#include "guest/host.h"

namespace atsfs {

// False for a process that has no such list, and if anything cannot be read.
Task<bool> is_plugged_in(Volume& volume, Process process, FileId file);
bool is_libvirts(Process process);  // it has such a list

// Before a guest gives up a disk. If libvirt is saving it, the save is open
// now, and no hook is ever told its name. So this notes what find_outputs() gives.
Task<> note_save(Runtime& runtime, Process process);

// Before a guest gets a file to write. A recovery is sure to search only the volumes that have the
// VM's XML. So unless this mount is one of them, each first notes that its XML may lack a disk.
Task<Status> announce_disk(Host& host, Process process);

}  // namespace atsfs
