// What the load is sent to. Every kind is driven by the same code, so they differ in nothing else.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"

namespace atsfs::bench {

class Disk {
 public:
  virtual ~Disk() = default;

  // A short transfer is a failure.
  virtual Task<Status> read(uint64_t offset, std::span<uint8_t> into) = 0;
  virtual Task<Status> write(uint64_t offset, std::span<const uint8_t> from) = 0;
  virtual Task<Status> flush() = 0;
};

// One host's way to its disks. It outlives them.
class FrontEnd {
 public:
  virtual ~FrontEnd() = default;

  virtual Task<Result<std::unique_ptr<Disk>>> open(std::string address) = 0;
  virtual Task<> close() { co_return; }
};

// Addresses are files, opened with O_DIRECT, locked and driven as QEMU's aio=io_uring does.
std::unique_ptr<FrontEnd> file_front_end(EventLoop& loop);
// Addresses are vhost-user-blk sockets.
std::unique_ptr<FrontEnd> vhost_front_end(EventLoop& loop);
// Every disk is the whole LUN at `url`.
Task<Result<std::unique_ptr<FrontEnd>>> direct_front_end(EventLoop& loop, std::string url,
                                                         std::string host);

}  // namespace atsfs::bench
