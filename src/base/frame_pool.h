// Memory for coroutine frames. A request passes through a dozen of them, most too large or too many
// for malloc's per-thread cache, so freed frames are kept in lists by size.
#pragma once

#include <cstddef>

namespace atsfs {

void* allocate_frame(size_t bytes);
void free_frame(void* frame, size_t bytes);

}  // namespace atsfs
