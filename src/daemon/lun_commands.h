// The control socket's commands by which `status`, `check` and the like read the LUN through the
// daemon, where they can have no session of their own. cli/daemons_device.h is the other end.
#pragma once

#include "device/device.h"
#include "machine/control.h"

namespace atsfs {

class Daemon;

// The core encodes it, and guests wait meanwhile.
inline constexpr uint64_t longest_read_for_a_command = 64 * KiB;

void add_lun_commands(Daemon& daemon);

Result<DeviceInfo> decode_device_info(const Json& answer);
Result<Bytes> decode_sectors(const Json& answer,
                             uint64_t bytes);  // Code::io if they are unreadable

}  // namespace atsfs
