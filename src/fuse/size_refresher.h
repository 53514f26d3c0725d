// Tells the kernel when another host has extended a file that is open here.
//
// The kernel ends an asynchronous read, a splice or a copy at the size that it remembers, without
// asking us. Left alone, it would hide a peer's data for as long as the file stayed open. It
// would also answer "end of file" after a fence or a delete, in place of an error. So a node that
// nobody can read any more is given a false size, past every read, until somebody can again.
//
// No notice lowers a size. An answer does, so for that a child of ours makes the kernel ask.
#pragma once

#include "fuse/connection.h"
#include "fuse/nodes.h"
#include "fuse/open_files.h"
#include "layout/geometry.h"
#include "restart/notices.h"

namespace atsfs::fuse {

inline constexpr uint64_t past_every_read = max_file_bytes + 1;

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
  // Only for a node that is old or may lag, or to a size at which nothing can be written.
  // False if no notice can be sent, as when the daemon is stopping. Less is told if the node has
  // been truncated while the notice waited for its turn.
  Task<bool> raise(uint64_t node, uint64_t size, Answers answers = Answers::stand);
  // Whether the kernel was seen to have no more than `size`, which must not be below the true one.
  Task<bool> lower(uint64_t node, uint64_t size, Duration patience);
  // The name by which that child finds a node on the mount passes by every directory. So it is a
  // secret, lasts only as long as the child, and is too long for any file.
  std::optional<uint64_t> node_named(std::string_view name) const;
  // If lowering fails, each refresh tries again.
  Task<> take_back_false_size(uint64_t node);

 private:
  Task<> run();
  Task<> keep_sweeping();
  Task<> sweep(std::shared_ptr<CachedPages> pages);
  Task<std::optional<SeenSize>> find_size(FileId file);
  bool is_cut_off(uint64_t node) const;
  Task<> give_false_size(uint64_t node);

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
