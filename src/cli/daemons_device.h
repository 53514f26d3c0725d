// The LUN as a daemon on this machine reads it. Nothing is changed through it, and it needs no
// session and no key.
#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "device/device.h"

namespace atsfs::cli {

// For a command that could also log in by itself. This fails unless the daemon is reaching the
// array, and a later call fails with Code::not_ready if the daemon ends or stalls.
Result<std::unique_ptr<Device>> open_through_healthy_daemon(EventLoop& loop,
                                                            const std::string& mountpoint);

// For one that cannot: its calls wait out a stall. This fails unless the daemon has every path of
// `url`, since a copy of its LUN may have the same identity.
Result<std::unique_ptr<Device>> open_through_daemon(EventLoop& loop, const std::string& url,
                                                    const std::string& mountpoint);

}  // namespace atsfs::cli
