// The kernel and multipathd remember a LUN's size. atsfs does not depend on that, but multipathd
// turns away a path that returns with another.
#pragma once

#include <string>

#include "base/result.h"

namespace atsfs {

Result<uint64_t> sectors_known_to_kernel(const std::string& device_file);

// Has both read the size again, and offers multipathd the paths that it has turned away. It blocks.
Status tell_kernel_of_growth(const std::string& device_file);

}  // namespace atsfs
