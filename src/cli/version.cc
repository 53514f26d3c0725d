#include "cli/version.h"

#include <commit.h>

#include "layout/slot.h"

namespace atsfs::cli {

std::string version_and_commit() {
  return (version_of_this_program() + "+" ATSFS_COMMIT).substr(0, max_version_bytes);
}

}  // namespace atsfs::cli
