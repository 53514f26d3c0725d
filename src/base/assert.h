// A broken invariant is our own bug, and going on could corrupt a disk: abort, in release too.
// Bad input from a disk, a guest or a user is never asserted; it is an Error (result.h).
#pragma once

#include <source_location>

namespace atsfs {

[[noreturn]] void invariant_broken(const char* condition,
                                   std::source_location where = std::source_location::current());

}  // namespace atsfs

#define ATSFS_ASSERT(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::atsfs::invariant_broken(#condition))
