// Notices writes to a file that is being copied, by programs that take no lock.
//
// The kernel grants a read lease only while nobody has the file open for writing, and breaks it
// when somebody tries to. That vouches for the copy where every writer must pass through this
// inode. On atsfs a file can have several, so the daemon must know of no writer either. Anywhere
// else, only a second reading can. See journal/consistent-copies.md.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "base/result.h"
#include "locks/local_writers.h"

namespace atsfs::cli {

bool is_on_atsfs(int file);
// Nothing if it is not on atsfs, or its daemon does not say. It waits a moment for a close that has
// returned, since the kernel tells the daemon of that later.
std::optional<LocalWriters> find_local_writers(int file);

// Off atsfs: whether a program on this machine has it open for writing. Where the kernel grants no
// lease, as on NFS, only root sees other users' programs.
bool is_open_for_writing(int file);

class SourceWatch {
 public:
  // On atsfs, `writers` must have been found under the lock that keeps new ones out.
  static Result<SourceWatch> begin(int file, std::optional<LocalWriters> writers);

  // False if the file has plainly changed. Call it often, for a program that opens the file for
  // writing waits until the next call.
  Result<bool> look();
  // Whether it is certain that nobody has opened it for writing since begin().
  bool is_certain() const;
  // Whether it is certain that it has not changed.
  bool end();

 private:
  explicit SourceWatch(int file) : file_(file) {}
  void drop_lease();

  int file_;
  struct stat at_first_{};
  bool has_lease_ = false;
};

}  // namespace atsfs::cli
