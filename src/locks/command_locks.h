// Exclusive locks that a command holds while it works, as a process on this host would.
#pragma once

#include "locks/locks.h"

namespace atsfs {

// This host's table of a file's locks.
using LockTables = std::function<std::shared_ptr<ByteLocks>(FileId)>;

class CommandLocks {
 public:
  // With no `tables` it takes nothing.
  CommandLocks(Locks& locks, const LockTables& tables, std::shared_ptr<Image> image);

  // False if somebody else has locked a part of it. It waits a little, for a close that has
  // returned.
  Task<Result<bool>> take(ByteRange range);
  // This must follow, also after a failure. What it cannot do is done in the background.
  Task<> release();

 private:
  Task<Result<bool>> try_to_take(ByteRange range);

  Handle handle_;
  std::shared_ptr<ByteLocks> table_;
  std::shared_ptr<FileLocks> locks_;
};

}  // namespace atsfs
