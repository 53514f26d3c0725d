// The files that this incarnation has locks on, or waits for. There is at most one FileLocks for a
// file, and it lasts until the record shows nothing of this host.
#pragma once

#include <map>

#include "image/images.h"
#include "locks/file_locks.h"

namespace atsfs {

class Locks {
 public:
  Locks(ImageContext& context, Images& images)
      : context_(context), images_(images), traffic_(context.session.runtime()) {}

  void start();
  // For a file that is open. `table` is the same one for as long as anybody keeps it.
  std::shared_ptr<FileLocks> of(FileId file, std::shared_ptr<ByteLocks> table);

 private:
  Task<> retry_unlocks();

  ImageContext& context_;
  Images& images_;
  LockTraffic traffic_;
  std::map<FileId, std::shared_ptr<FileLocks>> files_;
};

}  // namespace atsfs
