#include "restart/saved_state.h"

// Raise it when anything that is saved changes its layout or its meaning, and then run
// tests/tree/test_saved_layouts.py as a program. That test notices the first, but not the second.
const uint32_t atsfs::saved_state_version = 15;
