// What a daemon that was killed had open, and what of it its successor has adopted.
#pragma once

#include <memory>

#include "base/files.h"
#include "cluster/lineage.h"

namespace atsfs {

class ByteLocks;

// A file may be listed more than once.
struct InheritedFile {
  FileId file;
  Lineage lineage;  // under which it was last used
  // This host's table, as it was; or null. Its locks that belong to a life either all pass to the
  // new one, or are all dropped.
  std::shared_ptr<ByteLocks> locks;
};

// Each says that this host has held the claim without a break, and that nothing has been lost.
struct Adopted {
  bool writer = false, reader = false, locks = false;
};

}  // namespace atsfs
