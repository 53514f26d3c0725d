// Converts a volume of format 1 in place, with no host mounted. The superblock records the stage:
//
//   format 1 --> announced --> the first step --> ... --> the last step --> format 2
//       ^------------' if a host has joined after all
//
// Invariants:
// - From `announced` on, the old atsfs refuses the volume, and until the end so does this one.
// - No step runs before every older host and every other conversion is fenced, and all slots have
//   then been closed to the old atsfs while they were idle.
// - It may be cut off anywhere, and the next run goes on from the stage that it finds.
#pragma once

#include <functional>
#include <string_view>

#include "base/runtime.h"
#include "device/device.h"

namespace atsfs {

using ConversionProgress = std::function<void(std::string_view what)>;

// `device` is open and has no key yet, and is of no use afterwards. False if the volume already has
// format 2. Code::busy if a host has it mounted, or crashed and has not been recovered.
Task<Result<bool>> convert_volume(Runtime& runtime, Device& device, ConversionProgress progress);

}  // namespace atsfs
