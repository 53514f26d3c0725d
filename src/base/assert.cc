#include "base/assert.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace atsfs {

void invariant_broken(const char* condition, std::source_location where) {
  alarm(2);  // which ends the process, if its log is blocked
  std::fprintf(stderr, "atsfs: broken invariant at %s:%u: %s\n", where.file_name(), where.line(),
               condition);
  std::abort();
}

}  // namespace atsfs
