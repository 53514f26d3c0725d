// Renames and removes VMs' records under /.domains, for libvirt's hook.
//
// A call on the mount waits through a takeover, and is then made by the next incarnation, although
// what its caller had learned may be false by then. So the hook asks for this host's "life" before
// it decides, and names that life in each change. Only that incarnation makes the change, and the
// LUN's fence stops it like any other of its writes. See journal/fenced-vm-records.md.
#pragma once

#include "guest/host.h"

namespace atsfs {

// life, change_record and note_given. The last makes HOST/NAME.given anew, which needs no space. It
// can only stop a recovery, so it needs no life.
void add_record_commands(Host& host);

}  // namespace atsfs
