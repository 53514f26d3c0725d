// Looks for another program's data on a LUN whose ends are blank, before a format.
#pragma once

#include "base/runtime.h"
#include "device/device.h"

namespace atsfs {

// Code::exists if it finds any between the first and the last MiB. It only reads. A thin array says
// where it has data, so nothing is missed there unless much of that is zeros. Any other is sampled.
Task<Status> refuse_stray_data(Runtime& runtime, Device& device);

}  // namespace atsfs
