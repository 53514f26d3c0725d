// What the load is sent to. Every kind is driven by the same code, so they differ in nothing else.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace atsfs::bench {

inline constexpr uint64_t max_blind_bytes = 32 * MiB;

struct DiskPlan {
  std::string address;
  bool threads = false;  // of a file: as QEMU's aio=threads, and not its aio=io_uring
  // The rest is for vhost-user-blk.
  uint16_t queues = 1;
  uint16_t queue_depth = 128;
  bool switch_cache_on = false;  // whatever the export reports
  bool sealed_memory = true;     // or the export must copy its data
};

class Disk {
 public:
  virtual ~Disk() = default;

  // A short transfer is a failure.
  virtual Task<Status> read(uint64_t offset, std::span<uint8_t> into) = 0;
  virtual Task<Status> write(uint64_t offset, std::span<const uint8_t> from) = 0;
  virtual Task<Status> flush() = 0;
  virtual Task<Status> discard(uint64_t offset, uint64_t bytes) = 0;
  // All of these share one buffer, so a guest can ask for far more than it has memory for.
  virtual Task<Status> read_blindly(uint64_t offset, uint64_t bytes);

  virtual bool has_write_cache() const = 0;
};

// One host's way to its disks. It outlives them.
class FrontEnd {
 public:
  virtual ~FrontEnd() = default;

  virtual Task<Result<std::unique_ptr<Disk>>> open(DiskPlan plan) = 0;
  virtual Task<> close() { co_return; }
};

// Addresses are files, opened with O_DIRECT, locked and driven as QEMU does.
std::unique_ptr<FrontEnd> file_front_end(EventLoop& loop);
// Addresses are vhost-user-blk sockets.
std::unique_ptr<FrontEnd> vhost_front_end(EventLoop& loop);
// Every disk is the whole LUN at `url`.
Task<Result<std::unique_ptr<FrontEnd>>> direct_front_end(EventLoop& loop, std::string url,
                                                         std::string host);

}  // namespace atsfs::bench
