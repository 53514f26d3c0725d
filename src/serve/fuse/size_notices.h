// Raises the size that the kernel remembers for a file.
//
// The kernel locks a page for that, and no signal ends the wait for it. The page's reader may be
// waiting for us. A thread that waited so would keep a killed daemon from ending, and so its
// successor from starting. So a child process sends each notice, and holds nothing but /dev/fuse.
#pragma once

#include <asio/thread_pool.hpp>

#include "base/runtime.h"
#include "base/task.h"

namespace atsfs::fuse {

class SizeNotices {
 public:
  // `device` is /dev/fuse, which is held open for as long as this lasts.
  SizeNotices(Runtime& runtime, int device);

  // Returns once the kernel has taken it.
  Task<> send(uint64_t inode, uint64_t size);

 private:
  Runtime& runtime_;
  int device_;
  asio::thread_pool parent_{1};
};

}  // namespace atsfs::fuse
