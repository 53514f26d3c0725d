// Tells the kernel when another host has extended a file that is open here.
//
// The kernel ends an asynchronous read, a splice or a copy at the size that it remembers, without
// asking us. Left alone, it would hide a peer's data for as long as the file stayed open. It
// would also answer "end of file" after a fence or a delete, in place of an error.
#pragma once

#include "fuse/connection.h"
#include "fuse/nodes.h"
#include "fuse/open_files.h"
#include "restart/notices.h"

namespace atsfs::fuse {

// Nothing unless this host has a lease on it.
std::optional<SeenSize> leased_size(const OpenFile* file);

class SizeRefresher {
 public:
  SizeRefresher(Host& host, OpenFiles& files, Nodes& nodes, Notices& notices,
                const Connections& connections);

  // Refreshes every open file in turn, twice a second, and sweeps its cached pages as often.
  void start();
  // Requests must be served until this has returned.
  Task<> stop();

  // Costs nothing for a file that this host has a lease on, unless it is news to the kernel.
  Task<> refresh(FileId file);
  // Before an answer with the size. lseek would take a notice that landed just after it for the
  // end.
  Task<> wait_for_notice(uint64_t node);
  // Before an answer to fstat, which the kernel may show to its caller and yet not keep.
  Task<> pass_on_growth(uint64_t node, const SeenSize& seen);
  // Only for a node that is old, or to a size at which nothing can be written.
  // False if no notice was sent, as when the daemon is stopping.
  Task<bool> raise(uint64_t node, uint64_t size);

 private:
  Task<> run();
  Task<> keep_sweeping();
  Task<> sweep(std::shared_ptr<CachedPages> pages);
  Task<std::optional<SeenSize>> find_size(FileId file);

  Host& host_;
  OpenFiles& files_;
  Nodes& nodes_;
  Notices& notices_;
  const Connections& connections_;
  std::optional<uint64_t> being_raised_;
  bool stopping_ = false;
  Semaphore raising_;
  Signal stop_requested_;
  TaskGroup task_;
};

}  // namespace atsfs::fuse
