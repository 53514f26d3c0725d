// A socket serves the bytes of a file as they are, so its guest would destroy a container such as
// qcow2. But a guest can write any header into its own raw disk. So before such a write the file
// gets a note that it is raw, and a header counts only without that.
#pragma once

#include "volume/volume.h"

namespace atsfs::vhost {

inline constexpr const char* raw_attribute = "user.atsfs.raw";

// Code::invalid for a container.
Task<Status> check_is_raw(std::shared_ptr<Volume> volume, FileId file, std::string name);
Task<Status> note_that_it_is_raw(std::shared_ptr<Volume> volume, FileId file);

}  // namespace atsfs::vhost
