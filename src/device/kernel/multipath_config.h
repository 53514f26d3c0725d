// The one setting of multipathd that atsfs cannot live with. Given a reservation_key, it registers
// that key on a path that comes back, in place of ours, and so admits a fenced host's late writes.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace atsfs {

// Fails if the files under `root` give the map of `wwid` a key.
Status check_multipath_config(const std::string& wwid, const std::filesystem::path& root);

}  // namespace atsfs
