// A vhost::Disk in memory, which aborts on any request that the protocol code must never pass on.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <functional>

#include "base/signal.h"
#include "vhost/disk.h"

namespace atsfs {

class MemoryDisk final : public vhost::Disk {
 public:
  MemoryDisk(WorkerPool& workers, uint64_t bytes)
      : content(bytes), queue_(workers, activity_.meter({})), released_(workers.loop(the_core)) {}

  Bytes content;
  bool read_only = false, write_through = false, claimable = true, claimed = false;
  std::optional<Code> failure;
  std::function<void()> at_a_switch;
  // If so, workers read every other page by themselves. Nobody may write those.
  std::atomic<bool> has_shortcut = false;
  std::atomic<uint32_t> workers_seen = 0;  // a bit for each that has done so
  uint32_t syncs = 0, reads = 0, writes = 0, running = 0;
  std::optional<ZeroMode> last_zero_mode;
  std::optional<vhost::RingState> rings_at_claim;

  // Requests at or above `offset` wait until it is raised.
  void hold_from(uint64_t offset) {
    held_from_ = offset;
    released_.notify_all();
  }
  void release() { hold_from(UINT64_MAX); }

  Limiter& caps() { return queue_.meter().limiter; }

  std::string name() const override { return "memory"; }
  std::string serial() const override { return "serial"; }
  uint64_t size() const override { return content.size(); }
  bool is_read_only() const override { return read_only; }
  bool writes_through() const override { return write_through; }
  Task<Status> set_write_through(bool on) override {
    write_through = on;
    if (at_a_switch) at_a_switch();
    co_return ok();
  }
  Task<bool> try_claim(Duration, vhost::RingMark rings, bool) override {
    rings_at_claim = rings.state;
    co_return claimed = claimable;
  }
  Task<Stop> pause() override {
    ATSFS_ASSERT(running == 0);
    co_return Ticket{};
  }
  Task<Stop> hand_over() override {
    claimed = false;
    return pause();
  }

  GuestDisk& guest_disk() override { return guest_disk_; }
  Task<Status> serve(GuestRequest& request) override {
    if (request.operation == Operation::read) return read(request.offset, request.data);
    if (request.operation == Operation::write) return write(request.offset, request.data);
    if (request.operation == Operation::sync) return sync();
    return zero(request.offset, request.bytes, request.zero_mode);
  }

 private:
  class HalfOnWorkers final : public GuestDisk {
   public:
    explicit HalfOnWorkers(MemoryDisk& disk) : GuestDisk(disk.queue_), disk_(disk) {}

   private:
    void try_shortcut(const GuestRequest& request, GuestIo& access) override {
      using Kind = Served::Kind;
      const bool is_odd = request.offset / (4 * KiB) % 2;
      if (!disk_.has_shortcut || request.operation != Operation::read || is_odd)
        return access.end(Kind::declined);
      disk_.workers_seen |= 1 << access.worker.value;
      scatter(std::span(disk_.content).subspan(request.offset, request.bytes), request.data);
      access.end(Kind::done);
    }

    MemoryDisk& disk_;
  };

  Task<Status> read(uint64_t offset, Buffers into) {
    CO_ASSIGN(std::span part, co_await reach(offset, total_bytes(into)));
    scatter(part, into);
    ++reads;
    co_return ok();
  }
  Task<Status> write(uint64_t offset, Buffers from) {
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
  Task<Status> zero(uint64_t offset, uint64_t length, ZeroMode mode) {
    ATSFS_ASSERT(!read_only);
    CO_ASSIGN(std::span part, co_await reach(offset, length));
    std::ranges::fill(part, 0);
    last_zero_mode = mode;
    co_return ok();
  }
  Task<Status> sync() {
    ++syncs;
    co_return ok();
  }
  Task<Result<std::span<uint8_t>>> reach(uint64_t offset, uint64_t length) {
    ATSFS_ASSERT(claimed && offset <= size() && length <= size() - offset);
    ATSFS_ASSERT(offset % sector_bytes == 0 && length % sector_bytes == 0);
    ++running;
    while (offset >= held_from_) co_await released_.wait();
    --running;
    if (failure) co_return fail(*failure, "as the test asked");
    co_return std::span(content).subspan(offset, length);
  }

  Activity activity_;
  ImageQueue queue_;
  HalfOnWorkers guest_disk_{*this};
  uint64_t held_from_ = UINT64_MAX;
  Signal released_;
};

}  // namespace atsfs
