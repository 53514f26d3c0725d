// Which files of one mount this machine's processes have open, by their descriptors. It asks
// nothing of any filesystem, so the daemon may ask about its own mount.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "machine/process.h"

namespace atsfs {

struct FoundProcess {
  Process process;
  uid_t user = 0;
  std::weak_ptr<void> last_look;  // which lasts for as long as its child
  bool has_answered = false;
  int denials = 0;  // of the last looks, whose counts then mean nothing
};

using DescriptorCounts = std::map<uint64_t, size_t>;  // by inode

// It is root, in the first namespaces of processes and of users.
bool sees_every_process();
// All that it does see, but init, which is no guest.
Task<std::vector<FoundProcess>> find_processes(Runtime& runtime);
// How often it has each of `inodes` open on that device. Nothing if it keeps the answer back.
Task<std::optional<DescriptorCounts>> count_descriptors(Runtime& runtime, FoundProcess& found,
                                                        dev_t device, std::vector<uint64_t> inodes);

}  // namespace atsfs
