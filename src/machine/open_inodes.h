// Which files of one mount this machine's QEMUs have open, by their descriptors. It asks nothing of
// any filesystem, so the daemon may ask about its own mount.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "machine/process.h"

namespace atsfs {

struct FoundQemu {
  Process process;
  uid_t user = 0;
  std::weak_ptr<void> last_look;  // which lasts for as long as its child
};

using DescriptorCounts = std::map<uint64_t, size_t>;  // by inode

// All that is_qemu() takes for one, and that the daemon can see.
Task<std::vector<FoundQemu>> find_qemus(Runtime& runtime);
// How often it has each of `inodes` open on that device. Nothing if it keeps the answer back.
Task<std::optional<DescriptorCounts>> count_descriptors(Runtime& runtime, FoundQemu& qemu,
                                                        dev_t device, std::vector<uint64_t> inodes);

}  // namespace atsfs
