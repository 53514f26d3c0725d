// Notices writes to a file that is being copied, by programs that take no lock.
//
// The kernel grants a read lease only while nobody has the file open for writing, and breaks it
// when somebody tries to. That vouches for the copy where every writer must pass through this
// kernel. Anywhere else, only a second reading can. See journal/consistent-copies.md.
#pragma once

#include <sys/stat.h>

#include "base/result.h"

namespace atsfs::cli {

bool is_on_atsfs(int file);

class SourceWatch {
 public:
  // On atsfs, the caller must hold the lock that keeps other hosts and exports from writing.
  static Result<SourceWatch> begin(int file);

  // False if the file has plainly changed. Call it often, for a program that opens the file for
  // writing waits until the next call.
  Result<bool> look();
  // Whether it is certain that nobody has written since begin().
  bool is_certain() const;
  // The last word on that.
  bool end();

 private:
  explicit SourceWatch(int file) : file_(file) {}
  void drop_lease();

  int file_;
  struct stat at_first_{};
  bool has_lease_ = false;
};

}  // namespace atsfs::cli
