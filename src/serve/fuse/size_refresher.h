// Tells the kernel when another host has extended a file that is open here.
//
// The kernel ends an asynchronous read, a splice or a copy at the size that it remembers, without
// asking us. Left alone, it would hide a peer's data for as long as the file stayed open. It
// would also answer "end of file" after a fence or a delete, in place of an error.
#pragma once

#include "serve/fuse/kernel_size.h"
#include "serve/fuse/open_files.h"
#include "serve/fuse/size_notices.h"

namespace atsfs::fuse {

class SizeRefresher {
 public:
  SizeRefresher(Host& host, OpenFiles& files, KernelSizes& sizes);

  // Refreshes every open file in turn, twice a second. `device` is /dev/fuse.
  void start(int device);
  // Requests must be served until this has returned.
  Task<> stop();

  // Costs nothing for a file that this host has a lease on, unless it is news to the kernel.
  Task<> refresh(FileId file);
  // Before an answer with the size. lseek would take a notice that landed just after it for the
  // end.
  Task<> wait_for_notice(FileId file);

  // Two proofs that an old size is behind us. Both raise the kernel's size, which it cannot drop.
  //
  // Before the answer to a write at `offset`, under the lease. If the kernel has that size, the
  // write extends the file, and so holds the inode's lock, without which no append is placed.
  Task<> retire_size_of_write(const Opening& opening, uint64_t offset);
  // Before the answer to an open. If it is the file's only one, no write is under way.
  Task<> retire_sizes_before(const Opening& opening);

 private:
  Task<> run();
  Task<std::optional<uint64_t>> find_size(FileId file);
  Task<> raise(FileId file, uint64_t size);

  Host& host_;
  OpenFiles& files_;
  KernelSizes& sizes_;
  std::optional<SizeNotices> notices_;
  std::optional<FileId> being_raised_;
  bool stopping_ = false;
  Semaphore raising_;
  Signal stop_requested_;
  TaskGroup task_;
};

}  // namespace atsfs::fuse
