#include "restart/saved_state.h"

// Raise it when anything that is saved changes, and then run tests/tree/test_saved_layouts.py as a
// program.
const uint32_t atsfs::saved_state_version = 23;
// Raising this makes operators empty each host to upgrade it. That test demands it if a field has
// moved, but cannot see one change its meaning.
const uint32_t atsfs::oldest_readable_version = 18;
