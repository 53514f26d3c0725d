#pragma once

#include <array>
#include <cstdint>

namespace atsfs {

// Zeros at the end of a record that one daemon leaves in place for the next. A later version takes
// its new fields out of them: see restart/saved_state.h.
template <std::size_t words>
using Spare = std::array<uint64_t, words>;

}  // namespace atsfs
