#include "serve/vhost/ring_state.h"

#include <atomic>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

vring_used* find_used(const GuestMemory& memory, const RingSetup& setup) {
  uint8_t* place = memory.at_front_end_address(setup.addresses.used, sizeof(vring_used));
  return uintptr_t(place) % alignof(vring_used) == 0 ? reinterpret_cast<vring_used*>(place)
                                                     : nullptr;
}

void mark(const GuestMemory& memory, const RingSetup& setup, vring_used& used, RingState state) {
  std::atomic_ref(used.flags).store(uint16_t(state));
  if (setup.addresses.flags & ring_logs_used) {
    memory.log_write({setup.addresses.used_in_guest, sizeof used.flags});
  }
}

}  // namespace

RingState read_state(const GuestMemory& memory, const RingSetup& setup) {
  vring_used* used = find_used(memory, setup);
  if (!used) return RingState::unused;
  auto state = RingState(std::atomic_ref(used->flags).load());
  if (state == RingState::running || state == RingState::settled) return state;
  // Another server leaves no state.
  return std::atomic_ref(used->idx).load() == 0 ? RingState::unused : RingState::settled;
}

void mark_running(const GuestMemory& memory, const RingSetup& setup) {
  if (vring_used* used = find_used(memory, setup)) mark(memory, setup, *used, RingState::running);
}

void mark_settled(const GuestMemory& memory, const RingSetup& setup) {
  vring_used* used = find_used(memory, setup);
  if (!used) return;
  bool all_answered = std::atomic_ref(used->idx).load() == setup.next_available;
  if (all_answered || !guard("unanswered_request_unsettles_ring")) {
    mark(memory, setup, *used, RingState::settled);
  }
}

}  // namespace atsfs::vhost
