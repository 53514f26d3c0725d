// Looks for another program's data on a LUN whose ends are blank, before a format.
#pragma once

#include "base/runtime.h"
#include "device/device.h"

namespace atsfs {

// Code::exists unless all between the first and the last MiB is unmapped, or has been read as
// zeros. It only reads, and gives up after 16 GiB. A LUN that `is_said_to_be_new` is only sampled.
Task<Status> refuse_stray_data(Runtime& runtime, Device& device, bool is_said_to_be_new);

}  // namespace atsfs
