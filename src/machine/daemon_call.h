// A call on a daemon's control socket (control.h) from an event loop, which must not block.
#pragma once

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"

namespace atsfs {

// Returns all that the daemon sends before it hangs up, which must be less than `room`. It is empty
// if the daemon cannot be reached, or takes longer than `limit`.
Task<std::optional<std::string>> exchange_with_daemon(EventLoop& loop, std::string control_socket,
                                                      std::string request, uint64_t room,
                                                      Duration limit);

}  // namespace atsfs
