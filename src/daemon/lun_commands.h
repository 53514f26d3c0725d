// The control socket's commands by which `status`, `check` and the like read the LUN through the
// daemon, and so need no session or key of their own. cli/daemons_device.h is the other end.
#pragma once

#include "device/device.h"
#include "machine/control.h"

namespace atsfs {

class Daemon;

// The core copies it, and guests wait meanwhile.
inline constexpr uint64_t longest_read_for_a_command = 256 * KiB;

void add_lun_commands(Daemon& daemon);

Result<DeviceInfo> decode_device_info(const Json& answer);

}  // namespace atsfs
