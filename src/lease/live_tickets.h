// A QEMU with no locks says nothing as it is saved, so its hold lasts until it ends. Whatever else
// writes the file on that host meanwhile may come after the save, or may share the disk with it.
//
// So such a guest's ticket then changes to its live form, as does that of each of its targets on
// that host. A save is only ever given the plain form, which that write voids.
//
// The QEMU itself goes on after a save only if it has written since the newcomer first did, and so
// has run beside it. Its switchover is as silent, so newcomers are kept out while it has a target.
#pragma once

#include "lease/token.h"

namespace atsfs {

constexpr uint64_t live_ticket_bit = uint64_t{1} << 63;

constexpr Ticket live_form(Ticket ticket) { return {ticket.value | live_ticket_bit}; }
constexpr Ticket plain_form(Ticket ticket) { return {ticket.value & ~live_ticket_bit}; }

// A guest with locks may have got the live form between its open and its lock, and keeps it.
inline Ticket ticket_for_a_save(const Token& token) {
  const Ticket ticket = token.guest.credential.ticket;
  return token.has_run ? ticket : plain_form(ticket);
}

}  // namespace atsfs
