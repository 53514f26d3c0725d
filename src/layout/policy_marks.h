// What a host must know of the policies if the root directory's attributes cannot be read. It is in
// the root's lease, in a byte that no version has used for a directory and that all carry along.
// A mark is set before the attribute, so it may say too much.
#pragma once

#include "layout/file.h"

namespace atsfs {

inline constexpr uint8_t mark_of_any_policy = 1, mark_of_the_roots_quota = 2;

inline auto& policy_marks_in(auto& lease_of_the_root) { return lease_of_the_root.more_padding[0]; }

}  // namespace atsfs
