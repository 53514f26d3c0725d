// Keeps what a Link knows of its port true. It asks after any news of a port, and now and then,
// since an array need not tell, and on a kernel device its notice may go to multipathd.
#pragma once

#include "device/paths/links.h"

namespace atsfs {

// In a session that has logged in. If that gives no answer, what was known stays.
Task<> ask_port(Links& links, Link& link);
// One step for a link that needs no login: asks if that is due, or else waits for some change.
Task<> follow_port(Runtime& runtime, Links& links, Link& link);

}  // namespace atsfs
