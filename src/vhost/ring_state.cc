#include "vhost/ring_state.h"

#include <atomic>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

constexpr uint16_t checksum_bits = ((1 << 13) - 1) << 1;
constexpr auto settled_writing_through = RingState(3 << 14);

vring_used* find_used(const GuestMemory& memory, const RingSetup& setup) {
  const size_t bytes = sizeof(vring_used) + setup.size * sizeof(vring_used_elem);
  uint8_t* place = memory.at_front_end_address(setup.addresses.used, bytes);
  return uintptr_t(place) % alignof(vring_used) == 0 ? reinterpret_cast<vring_used*>(place)
                                                     : nullptr;
}

// It is 0 only for no ticket. It tells a ticket from the lengths that an older daemon has left.
uint16_t checksum_of(Ticket ticket) {
  return ticket == Ticket{} ? 0 : uint16_t((ticket.value % (checksum_bits / 2 - 1) + 1) << 1);
}

// Its low half comes first. A ring with one entry has no room for it.
std::vector<uint32_t*> places_of_ticket(const RingSetup& setup, vring_used& used) {
  if (setup.size < 2) return {};
  const uint32_t oldest = std::atomic_ref(used.idx).load();
  return {&used.ring[oldest % setup.size].len, &used.ring[(oldest + 1) % setup.size].len};
}

Ticket read_ticket(const RingSetup& setup, vring_used& used, uint16_t checksum) {
  Ticket ticket;
  for (int shift = 0; uint32_t* half : places_of_ticket(setup, used))
    ticket.value |= uint64_t(std::atomic_ref(*half).load()) << std::exchange(shift, 32);
  return checksum_of(ticket) == checksum ? ticket : Ticket{};
}

void write_mark(const GuestMemory& memory, const RingSetup& setup, vring_used& used,
                RingMark mark) {
  const auto store = [&]<typename T>(T& place, T value) {
    std::atomic_ref(place).store(value);
    const uint64_t offset = uintptr_t(&place) - uintptr_t(&used);
    if (setup.addresses.flags & ring_logs_used)
      memory.log_write({setup.addresses.used_in_guest + offset, sizeof place});
  };
  if (mark.ticket != Ticket{}) {
    for (int shift = 0; uint32_t* half : places_of_ticket(setup, used))
      store(*half, uint32_t(mark.ticket.value >> std::exchange(shift, 32)));
  }
  const RingState state = mark.writes_through ? settled_writing_through : mark.state;
  store(used.flags, uint16_t(uint16_t(state) | checksum_of(mark.ticket)));
}

}  // namespace

RingMark read_mark(const GuestMemory& memory, const RingSetup& setup) {
  vring_used* used = find_used(memory, setup);
  if (!used) return {};
  const uint16_t flags = std::atomic_ref(used->flags).load();
  const auto state = RingState(flags & ~checksum_bits);
  if (state == RingState::running) return {.state = state};
  if (state == RingState::settled || state == settled_writing_through) {
    return {RingState::settled, read_ticket(setup, *used, flags & checksum_bits),
            state == settled_writing_through};
  }
  // Another server leaves no state.
  return {std::atomic_ref(used->idx).load() == 0 ? RingState::unused : RingState::settled};
}

void mark_running(const GuestMemory& memory, const RingSetup& setup) {
  if (vring_used* used = find_used(memory, setup))
    write_mark(memory, setup, *used, {.state = RingState::running});
}

bool has_unanswered_request(const GuestMemory& memory, const RingSetup& setup) {
  vring_used* used = find_used(memory, setup);
  return used && std::atomic_ref(used->idx).load() != setup.next_available &&
         guard("unanswered_request_unsettles_ring");
}

void mark_settled(const GuestMemory& memory, const RingSetup& setup, Ticket ticket,
                  bool writes_through) {
  if (vring_used* used = find_used(memory, setup))
    write_mark(memory, setup, *used, {RingState::settled, ticket, writes_through});
}

}  // namespace atsfs::vhost
