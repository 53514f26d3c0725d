// The "resume" command. A guest is a process, and resumes with all of its suspended disks, on every
// front end, or with none. If it has some on another volume, the command first asks that volume's
// daemon for a `trial`, which wakes nobody, and tells this one who is `hindered`.
#pragma once

#include "guest/host.h"

namespace atsfs {

// `list` is asked anew for each request.
ControlCommand make_resume_command(Host& host, std::function<std::vector<StoppedDisk>()> list);

}  // namespace atsfs
