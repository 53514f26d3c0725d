// Getting from an open Device to a volume that we are registered for.
#pragma once

#include "device/device.h"
#include "layout/superblock.h"

namespace atsfs {

// The key for a new life of that host.
Key new_key_for(std::string_view host_name, uint64_t random);

// The superblock, checked against the size of the LUN. A restarted daemon knows the `last` that its
// predecessor ran with, and so may go on from a copy that agrees, as that one would have gone on.
// A host that `mends` may go by any copy that has the latest deadlines.
Task<Result<VolumeDescription>> read_description(Device& device, VolumeOutline last = {},
                                                 bool mends = false);

// Registers `key` if the LUN is reserved by atsfs, and says whether it did. Refuses a LUN that
// something else has reserved.
Task<Result<bool>> register_if_reserved(Device& device, Key key);
// For a caller that has just asked for the LUN's keys.
Task<Result<bool>> register_if_reserved(Device& device, Key key, Result<std::vector<Key>> keys);

// For a host: the volume, with `key` registered under a standing reservation unless the volume has
// timed fencing. Nothing is written to the medium.
Task<Result<VolumeDescription>> attach(Device& device, Key key, bool restore_reservation,
                                       VolumeOutline last = {}, bool mends = false,
                                       bool converts = false);

}  // namespace atsfs
