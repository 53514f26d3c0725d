// The LUN as a daemon on this machine reads it, for a command that can have no session of its own.
// Nothing is changed through it, and it needs no key. Each call blocks until the daemon answers.
#pragma once

#include <memory>
#include <string>

#include "device/device.h"

namespace atsfs::cli {

// Fails unless the daemon has every path of `url`: a copy of its LUN may have the same identity.
Result<std::unique_ptr<Device>> open_through_daemon(const std::string& url,
                                                    const std::string& mountpoint);

}  // namespace atsfs::cli
