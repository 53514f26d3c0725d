// The control socket's commands for snapshots, and "resize". cli/snapshot_calls.h sends them.
#pragma once

#include "guest/host.h"

namespace atsfs {

void add_snapshot_commands(Host& host);

}  // namespace atsfs
