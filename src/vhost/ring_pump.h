// Carries requests from a guest's rings to the channels of a hatch, and their answers back. It runs
// in the ring proxy, since a QEMU can make any access to its memory or its eventfds block.
//
// Invariants:
// - A ring that is open is either active, or has asked for a kick since it was last found empty.
// - A request that has been offered is in the inflight table until it is answered or put back.
#pragma once

#include <deque>

#include "vhost/early_bell.h"
#include "vhost/hatch.h"

namespace atsfs::vhost {

// One virtqueue. Its eventfds outlast the ring.
struct Port {
  uint8_t index = 0;
  Descriptor kick, call;
  std::optional<Ring> ring;  // while it is attached
  RingSetup setup;
  std::optional<ThreadId> route;
  uint32_t running = 0, running_repeats = 0;
  bool is_broken = false, is_marked_running = false, has_offered_here = false;
  bool is_active = false, has_new_answers = false;
};

class RingPump {
 public:
  RingPump(Hatch& hatch, const GuestMemory& memory) : hatch_(hatch), memory_(memory) {}

  void open_channel(ThreadId thread, Descriptor bell);
  // After a kick, and after any change that may have opened it.
  void look_at(Port& port);
  // After a kick, so that the thread wakes while the request is being taken.
  void announce_an_offer(Port& port);
  // Before its ring goes.
  void forget(Port& port);

  // A bounded batch. Returns whether there was anything to do.
  bool work();
  bool obey_orders();
  // Asks for kicks and for the bell. False if there is work after all.
  bool prepare_to_sleep();
  void note_waking() { hatch_.head.proxy_sleeps.lower(); }
  // If a thread has said that it is about to give an order, waits for that, but not for long.
  void await_an_announced_order();
  uint32_t running() const { return taken_ - ended_; }
  uint32_t ended() const { return ended_; }  // it wraps

 private:
  struct Taken {
    Port* port = nullptr;  // null while its number is free
    Chain chain;
    BlockRequest request;
    Offer offer;
  };
  struct Outlet {
    RingChannel& channel;
    Descriptor bell;
    std::deque<Taken> taken;  // by number
    std::vector<uint32_t> free_numbers;
    EarlyBell early_bell;
  };
  using Pages = unsigned __int128;  // a bit for each of the stage
  static_assert(8 * sizeof(Pages) == Hatch::most_stage_pages);

  bool is_open(const Port& port) const;
  Outlet& outlet_of(const Port& port) const { return *outlets_.at(port.route->value); }
  bool has_room(const Port& port) const;
  bool take_requests(Port& port);
  Result<bool> take_one(Port& port, Outlet& outlet);
  uint8_t find_place_on_stage(uint64_t bytes);
  void note_breakage(Port& port, const Error& error);

  void obey(Outlet& outlet, const Order& order);
  bool copy(const Taken& taken, uint64_t start, std::span<uint8_t> ours);
  void answer(Taken& taken, const Order& order);
  void release(Outlet& outlet, Taken& taken);
  void send_interrupts();

  Hatch& hatch_;
  const GuestMemory& memory_;
  std::array<std::unique_ptr<Outlet>, max_threads> outlets_;  // by ThreadId
  std::vector<Outlet*> open_outlets_;
  std::vector<Port*> active_, with_new_answers_;
  Pages pages_in_use_ = 0;
  uint32_t taken_ = 0, ended_ = 0;
};

}  // namespace atsfs::vhost
