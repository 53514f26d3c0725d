// The Device that ships, over any kind of Path. It reaches the world only through its paths and
// the Runtime, so it runs unchanged in the simulation.
#pragma once

#include <memory>
#include <vector>

#include "base/runtime.h"
#include "device/device.h"
#include "device/scsi/remote_path.h"

namespace atsfs {

inline constexpr size_t max_paths = 8 * sizeof(PathBits);

struct DeviceOptions {
  // How long a path may hold commands without answering any, while another path could take them.
  Duration failover_after = 4s;
  // On a LUN with a volatile cache, the most unflushed data to keep for sending again.
  uint64_t unflushed_limit_bytes = 32 * MiB;
  // The paths carry the key of another program on this machine, so register_key() leaves them be.
  bool borrows_key = false;
};

// `paths` are not yet connected, and all lead to one LUN. This fails at once if none of them
// connects; the others join when they can. Workers need `spares`: for each of `paths`, one through
// the same port of the array under an identity of its own.
Task<Result<std::unique_ptr<Device>>> open_paths(Runtime& runtime,
                                                 std::vector<std::unique_ptr<Path>> paths,
                                                 DeviceOptions options = {},
                                                 std::vector<WorkerPath> workers = {},
                                                 std::vector<std::unique_ptr<Path>> spares = {});

}  // namespace atsfs
