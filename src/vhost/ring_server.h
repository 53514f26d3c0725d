// All that touches one guest's memory and eventfds. Any of it can block for as long as its QEMU
// likes, so it runs in the ring proxy. It serves the core's calls, and drives a RingPump.
#pragma once

#include <map>

#include "base/file_descriptor.h"
#include "vhost/proxy_polling.h"
#include "vhost/ring_pump.h"

namespace atsfs::vhost {

class RingServer {
 public:
  static Result<std::unique_ptr<RingServer>> create(Hatch& hatch);
  RingServer(Hatch& hatch, FileDescriptor events)
      : events_(std::move(events)), pump_(hatch, memory_) {}

  // Orders that were given before it are carried out first.
  Result<RingReply> serve(const RingCall& call, std::span<const Descriptor> files);

  // For a process of its own: pumps until `socket` is readable.
  Status watch_for_calls(int socket);
  void pump_until_called();
  // For a thread that has other work. True if it may rest until events() is readable.
  bool pump_a_batch();
  int events() const { return events_.number(); }

 private:
  Port& port(uint32_t index);
  Status watch(int descriptor, uint32_t name, uint32_t mode);
  bool take_events(int timeout_ms);
  Status open_channel(ThreadId thread, std::span<const Descriptor> bells);
  Status set_kick(Port& port, const Descriptor& kick);
  Result<RingReply> attach(Port& port, RingSetup setup);
  uint16_t detach(Port& port);
  void look_at_every_ring();

  const FileDescriptor events_;  // of epoll
  Descriptor bell_;
  GuestMemory memory_;
  std::unique_ptr<Mapping> inflight_area_;
  std::map<uint32_t, Port> ports_;
  RingPump pump_;
  ProxyPolling polling_;
};

}  // namespace atsfs::vhost
