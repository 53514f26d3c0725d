// The control socket's command "clone". cli/commands/clone.cc sends it.
#pragma once

#include "guest/host.h"

namespace atsfs {

void add_clone_command(Host& host);

}  // namespace atsfs
