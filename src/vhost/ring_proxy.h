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

#include "base/event_loop.h"
#include "base/semaphore.h"
#include "vhost/hatch_memory.h"
#include "vhost/proxy_process.h"
#include "vhost/ring_server.h"

namespace atsfs::vhost {

// It is the core's, unless a function says otherwise.
class RingProxy {
 public:
  // A process that is slow to end counts against `closer`, so that no QEMU can leave many. With no
  // closer there is no process and the core does its work, which is for tests.
  RingProxy(EventLoop& core, std::shared_ptr<BackgroundCloser> closer, size_t threads);
  RingProxy(const RingProxy&) = delete;
  ~RingProxy();

  // The first starts the process.
  Task<Result<RingReply>> call(RingCall call, std::span<const Descriptor> files = {});
  // From now on, a call that takes seconds ends the process.
  void lose_patience() { is_impatient_ = true; }
  Status check_is_alive() const;
  bool has_failed() const { return cannot_start_ || !check_is_alive(); }
  Task<> close();  // before it is destroyed

  // These for any thread. The first is null until a call has been made.
  const std::shared_ptr<HatchMemory>& memory() const { return memory_; }
  const Descriptor& bell() const { return bell_; }
  // A call has gone unanswered, so no order will be carried out.
  bool is_given_up() const { return is_given_up_.load(std::memory_order_relaxed); }

 private:
  Status start();
  Status start_process(const HatchMemory& memory);
  Status start_on_the_core(Hatch& hatch);
  Task<> pump_on_the_core();
  Task<bool> exchange(std::span<const Descriptor> files);

  EventLoop& core_;
  const std::shared_ptr<BackgroundCloser> closer_;
  const size_t threads_;
  std::shared_ptr<HatchMemory> memory_;
  Descriptor bell_;
  std::shared_ptr<ProxyProcess> process_;
  FileDescriptor channel_;
  Semaphore turn_{core_};
  bool cannot_start_ = false, is_impatient_ = false;
  std::atomic<bool> is_given_up_ = false;

  std::unique_ptr<RingServer> local_;
  asio::posix::stream_descriptor local_events_{core_.context()};
  TaskGroup local_work_{core_};
};

// The whole life of that process.
Status run_ring_proxy();

}  // namespace atsfs::vhost
