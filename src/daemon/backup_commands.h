// The control socket's commands that look at snapshots.
#pragma once

#include "guest/host.h"

namespace atsfs {

void add_backup_commands(Host& host);

}  // namespace atsfs
