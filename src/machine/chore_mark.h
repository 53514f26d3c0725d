// How a program says that a descriptor's reads and writes on the mount are a chore, and so may wait
// for guests: it sets the two flags that backup programs set anyway. The kernel sends a
// descriptor's flags with each request, so the daemon has nothing to remember.
#pragma once

#include <fcntl.h>

namespace atsfs {

inline constexpr int chore_flags = O_NOATIME | O_NONBLOCK;

inline bool has_chore_mark(int flags) { return (flags & chore_flags) == chore_flags; }

// For a regular file. Only its owner and root can; anybody else's requests stay a guest's.
inline void mark_as_chore(int file) {
  if (const int flags = fcntl(file, F_GETFL); flags >= 0) fcntl(file, F_SETFL, flags | chore_flags);
}

}  // namespace atsfs
