// Which hosts of a volume have, or may have had, a joiner's initiator name.
#pragma once

#include "device/open.h"

namespace atsfs {

// For OpenOptions::find_namesakes. `host` and `machine_id` are the joiner's.
Task<Result<std::vector<Namesake>>> find_namesakes(Runtime* runtime, std::string host,
                                                   uint64_t machine_id, Device& observer,
                                                   NameInUse use);

}  // namespace atsfs
