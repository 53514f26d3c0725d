// The Device that ships, over any kind of Path. It reaches the world only through its paths and
// the Runtime, so it runs unchanged in the simulation.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "device/device.h"
#include "device/scsi/path.h"

namespace atsfs {

inline constexpr size_t max_paths = 8 * sizeof(PathBits);

// How a path that has a key already finds out whose that is, before it registers.
struct KeyOwners {
  std::string own_name;
  Extent table;
  std::function<std::map<Key, std::string>(std::span<const uint8_t> table)> names_in;
};

// Long enough for hosts that are mounted to take over the dead ones whose keys fill the LUN.
inline constexpr Duration hosts_wait_for_room = 45s;

inline constexpr size_t assumed_key_limit = 182;  // NetApp ONTAP's

struct DeviceOptions {
  // How long a path may hold commands without answering any, while another path could take them.
  Duration failover_after = 4s;
  // How many keys the LUN is taken to hold. With 0 the hosts find out. See paths/key_budget.h.
  size_t max_keys = 0;
  Duration wait_for_room{};  // in register_key(), if the LUN holds no more
  // The paths carry the key of another program on this machine, so register_key() leaves them be.
  bool borrows_key = false;
  // It removes no key of another, and so can take its own away without ending the reservation.
  bool leaves_no_key = false;
  // The array gives one registration to several of a host's paths. See paths/shared_keys.h.
  bool shared_registrations = false;
  std::optional<KeyOwners> key_owners;  // a daemon's
  // These two are set for a host with a given iSCSI name.
  std::function<Initiator()> initiator;
  std::function<void(Key)> on_registering;
};

// Where paths turn up after a Device has been opened. That asks once a second.
class PathSource {
 public:
  virtual ~PathSource() = default;

  virtual Task<std::unique_ptr<Path>> find_new() = 0;  // null if there is none
  virtual void stop() = 0;                             // makes a waiting find_new() return
};

// None is connected yet, and all lead to one LUN.
struct Sessions {
  std::vector<std::unique_ptr<Path>> paths;
  // Through the same ports of the array in turn, each under an identity of its own. They are opened
  // along with the key, and one that the array refuses is done without.
  std::vector<std::unique_ptr<Path>> extra;
  size_t extra_on_demand = 0;  // so many of the last of those are open only while the host is busy
  // None, or for each path one that logs in as a command on this machine would. It gets no key.
  std::vector<std::unique_ptr<Path>> of_commands;
  std::vector<Runtime*> workers;  // they share the sessions with the core, and outlive the Device
  std::unique_ptr<PathSource> source;    // optional
  bool workers_share_all_paths = false;  // as on a kernel device, and not one at a time
};

// This fails at once if none of the paths connects; the others join when they can.
Task<Result<std::unique_ptr<Device>>> open_sessions(Runtime& runtime, Sessions sessions,
                                                    DeviceOptions options = {});

inline Task<Result<std::unique_ptr<Device>>> open_paths(Runtime& runtime,
                                                        std::vector<std::unique_ptr<Path>> paths,
                                                        DeviceOptions options = {}) {
  return open_sessions(runtime, {.paths = std::move(paths)}, options);
}

}  // namespace atsfs
