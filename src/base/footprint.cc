#include "base/footprint.h"

namespace atsfs {
namespace {

// NOLINTNEXTLINE(performance-no-int-to-ptr)
void prefetch_line(uintptr_t address) { __builtin_prefetch(reinterpret_cast<void*>(address)); }

}  // namespace

// The first lines first, since each is likely to need a walk of the page tables.
void Footprint::prefetch() const {
  for (const uintptr_t place : places()) prefetch_line(place);
  for (const uintptr_t place : places()) {
    for (uintptr_t line = 1; line <= place % line_bytes; ++line)
      prefetch_line(place + line * line_bytes);
  }
}

}  // namespace atsfs
