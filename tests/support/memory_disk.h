// A vhost::Disk in memory, which aborts on any request that the protocol code must never pass on.
#pragma once

#include <unistd.h>

#include <algorithm>

#include "base/signal.h"
#include "vhost/disk.h"

namespace atsfs {

class MemoryDisk final : public vhost::Disk {
 public:
  MemoryDisk(Runtime& runtime, uint64_t bytes) : content(bytes), released_(runtime) {}

  Bytes content;
  bool read_only = false, write_through = false, claimable = true, claimed = false;
  std::optional<Code> failure;
  std::shared_ptr<vhost::Bypass> offered_bypass;
  Limiter caps;
  uint32_t syncs = 0, reads = 0, writes = 0, running = 0;
  std::optional<ZeroMode> last_zero_mode;
  std::optional<vhost::RingState> rings_at_claim;

  // Requests at or above `offset` wait until it is raised.
  void hold_from(uint64_t offset) {
    held_from_ = offset;
    released_.notify_all();
  }
  void release() { hold_from(UINT64_MAX); }

  Limiter* limiter() override { return &caps; }
  std::string name() const override { return "memory"; }
  std::string serial() const override { return "serial"; }
  uint64_t size() const override { return content.size(); }
  bool is_read_only() const override { return read_only; }
  bool writes_through() const override { return write_through; }
  Task<Status> set_write_through(bool on) override {
    write_through = on;
    co_return ok();
  }
  Task<bool> try_claim(Duration, vhost::RingMark rings) override {
    rings_at_claim = rings.state;
    co_return claimed = claimable;
  }
  Task<Stop> pause() override {
    ATSFS_ASSERT(running == 0);
    co_return vhost::RingStamp::paused;
  }
  Task<Stop> hand_over() override {
    claimed = false;
    return pause();
  }

  std::shared_ptr<vhost::Bypass> bypass() override { return offered_bypass; }
  Task<Status> read(uint64_t offset, Buffers into) override {
    CO_ASSIGN(std::span part, co_await reach(offset, total_bytes(into)));
    scatter(part, into);
    ++reads;
    co_return ok();
  }
  Task<Status> write(uint64_t offset, Buffers from) override {
    ATSFS_ASSERT(!read_only);
    CO_ASSIGN(std::span part, co_await reach(offset, total_bytes(from)));
    for (const iovec& piece : from) {  // as a socket would, the kernel reads the guest's memory
      iovec to = as_iovec(part);
      ssize_t copied = process_vm_readv(getpid(), &to, 1, &piece, 1, 0);
      ATSFS_ASSERT(copied == ssize_t(piece.iov_len));
      part = part.subspan(piece.iov_len);
    }
    ++writes;
    co_return ok();
  }
  Task<Status> zero(uint64_t offset, uint64_t length, ZeroMode mode) override {
    ATSFS_ASSERT(!read_only);
    CO_ASSIGN(std::span part, co_await reach(offset, length));
    std::ranges::fill(part, 0);
    last_zero_mode = mode;
    co_return ok();
  }
  Task<Status> sync() override {
    ++syncs;
    co_return ok();
  }

 private:
  Task<Result<std::span<uint8_t>>> reach(uint64_t offset, uint64_t length) {
    ATSFS_ASSERT(claimed && offset <= size() && length <= size() - offset);
    ATSFS_ASSERT(offset % sector_bytes == 0 && length % sector_bytes == 0);
    ++running;
    while (offset >= held_from_) co_await released_.wait();
    --running;
    if (failure) co_return fail(*failure, "as the test asked");
    co_return std::span(content).subspan(offset, length);
  }

  uint64_t held_from_ = UINT64_MAX;
  Signal released_;
};

}  // namespace atsfs
