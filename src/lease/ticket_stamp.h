// Some bits of a ticket are the same in all that one process draws, on any volume. So a dead host's
// leases show which files one guest was holding. libvirt's hook reckons the same, in evidence.py.
#pragma once

#include "lease/live_tickets.h"

namespace atsfs {

inline constexpr int random_ticket_bits = 39;

constexpr Ticket stamped_ticket(uint64_t random, int32_t process, uint64_t birth) {
  const uint64_t stamp = birth * 4099 + uint64_t(process);
  return plain_form({(stamp << random_ticket_bits) | (random >> (64 - random_ticket_bits))});
}

constexpr uint32_t stamp_of(Ticket ticket) {
  return uint32_t(plain_form(ticket).value >> random_ticket_bits);
}

}  // namespace atsfs
