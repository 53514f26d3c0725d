// A ring proxy: the process that maps one connection's memory, so that the daemon never has to.
//
// A QEMU can make a page fault, mmap() or munmap() on its memory last as long as it likes, and the
// last two lock the caller's whole address space. See journal/tenants-apart.md.
//
// Invariants:
// - No thread waits for a call. Calls are made one at a time, in the order of their coming.
// - The process is killed with the daemon. It touches the guest's memory only from user mode, so
//   once it has been killed it stores nothing, however late its page fault ends.
// - After a call has gone unanswered, every call fails.
#pragma once

#include <deque>

#include "base/event_loop.h"
#include "base/signal.h"
#include "restart/memory_file.h"
#include "vhost/proxy_process.h"
#include "vhost/ring_server.h"

namespace atsfs::vhost {

class RingProxy {
 public:
  static constexpr uint64_t max_copy_bytes = 256 * KiB;

  // Its calls go out from `home`. A process that is slow to end counts against `closer`, so that no
  // QEMU can leave many. With no closer it has no process, which is for tests.
  RingProxy(EventLoop& home, std::shared_ptr<BackgroundCloser> closer);
  RingProxy(const RingProxy&) = delete;
  ~RingProxy();

  // From any thread, whose loop is `here`. The first starts the process, and comes from the core.
  Task<Result<RingReply>> call(EventLoop& here, RingCall call, std::span<uint8_t> data = {},
                               std::span<const Descriptor> files = {});
  // The rest on the core. From now on, a call that takes seconds ends the process.
  void lose_patience() { is_impatient_ = true; }
  Status check_is_alive() const;
  bool has_failed() const { return cannot_start_ || !check_is_alive(); }

 private:
  struct Waiting {
    const RingCall& call;
    std::span<uint8_t> data;
    std::span<const Descriptor> files;
    std::optional<Result<RingReply>> reply{};
  };

  Status start();
  std::vector<Waiting*> pack_batch();
  Task<bool> exchange(uint32_t calls, std::span<const Descriptor> files);
  Task<> send_batch();
  Task<Result<RingReply>> call_from_home(const RingCall& call, std::span<uint8_t> data,
                                         std::span<const Descriptor> files);

  EventLoop& home_;
  const std::shared_ptr<BackgroundCloser> closer_;
  std::optional<RingServer> local_;
  std::shared_ptr<ProxyProcess> process_;
  FileDescriptor channel_;
  std::unique_ptr<MemoryFile> hatch_;  // for calls and data; no tenant has this file
  std::deque<Waiting*> line_;
  bool is_sending_ = false;
  bool cannot_start_ = false;
  Signal batch_ended_{home_};
  std::atomic<bool> is_impatient_ = false, is_given_up_ = false;
};

// The whole life of that process.
Status run_ring_proxy();

}  // namespace atsfs::vhost
