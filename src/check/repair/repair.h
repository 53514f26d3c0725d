// Makes a damaged volume consistent again, with no host mounted. docs/repair.md has the rules.
//
// - Nothing is written before the plan has been approved, and then only that plan.
// - From its first write to its last, the superblock keeps hosts from mounting, and an interrupted
//   repair can be run again.
// - It never chooses between two claimants of a block, and a file that has lost data never keeps
//   its name.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "device/device.h"

namespace atsfs::check {

struct RepairOptions {
  // Paths or file numbers. These files lose every block that is mapped more than once.
  std::vector<std::string> give_up;
  // It is of the LUN's last format, although only tables of two volumes are left to say so.
  bool trusts_superblock = false;
};

// Gets one line for each step.
using Approval = std::function<bool(const std::vector<std::string>& plan)>;

// `device` is registered with `key`, a host's kind of key. It is the only one left afterwards, so
// leave it there, or the reservation lapses. Code::busy if a host is alive, and denied if the plan
// was refused.
Task<Status> repair_volume(Runtime& runtime, Device& device, Key key, RepairOptions options,
                           Approval approve);

}  // namespace atsfs::check
