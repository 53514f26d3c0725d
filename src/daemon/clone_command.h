// The control socket's commands "clone" and "clone-into", for `atsfs clone` and `atsfs receive`.
#pragma once

#include "guest/host.h"

namespace atsfs {

void add_clone_command(Host& host);

}  // namespace atsfs
