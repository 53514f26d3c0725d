// The (URL | MOUNTPOINT) argument of the commands that look at a volume.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "device/open.h"
#include "machine/control.h"
#include "volume/volume.h"

namespace atsfs {
class HostSession;
}

namespace atsfs::cli {

struct Target {
  std::string url;
  std::string mountpoint;  // if one was given
  // For a mountpoint whose daemon answered: {"host", "url", "mountpoint", "pid", "state" (mounted
  // or rejoining), "slot", "incarnation", "version", "rejoins", "last_fence", "paths": [{"name",
  // "usable", "state", "trouble", "in_use"}], "counters": {...}}.
  std::optional<Json> daemon;
  // For a mountpoint whose daemon did not: why.
  std::optional<std::string> daemon_problem;
};

// How this run of the program logs in: what the global options and the configuration file say, or
// else what the daemon behind a resolved mountpoint uses. It has no URL.
OpenOptions& login_options();

// The host that this machine is or was, if that is not the machine's name.
std::string& this_host();

Result<Target> resolve_target(const std::string& argument);

// Runs `work`, which only reads, on the LUN as the target's daemon reads it. If there is none, or
// it fails, `work` runs (again) on a Device with a path identity and an observer's key of its own,
// so that no host's registration is disturbed. The key is removed afterwards, also after SIGINT or
// SIGTERM. On a kernel device that this machine has mounted, it reads under the daemon's key
// instead. Where it can have no initiator name or no key, it asks a daemon that has the same URL.
using ObserverWork = std::function<Task<Result<int>>(Runtime&, Device&)>;
Result<int> observe(const Target& target, const ObserverWork& work);

// A LUN under timed fencing may know nothing of keys, and then needs none.
Task<Status> register_if_possible(Device& device, Key key);

// Like observe(), but the Device has no key.
Result<int> with_device(const std::string& url, const ObserverWork& work);

// For a change that a slot would stand in the way of, or that is needed to get one.
using SessionWork = std::function<Task<Result<int>>(HostSession&)>;
Result<int> with_no_slot(const std::string& url, const SessionWork& work);

// Runs `work` as a host of its own that joins for just that long.
using MemberWork = std::function<Task<Result<int>>(Volume&)>;
Result<int> as_member(const std::string& url, const MemberWork& work, MountOptions options = {});

}  // namespace atsfs::cli
