// What a guest that has yet to run on a socket can show for its memory.
#pragma once

#include "lease/credential.h"
#include "vhost/ring_state.h"

namespace atsfs::vhost {

// The rings of a guest that stops while its host is fenced get a ticket of this form. Its writes
// may be lost unless the lease honours that, so no word of the operator's can stand in.
inline constexpr uint64_t promised_ticket_bits = 0x00ff'ffff'0000'0000;
constexpr Ticket promised_form(Ticket ticket) { return {ticket.value | promised_ticket_bits}; }

// What the rings of a guest that only reads get: it names the file, and the last to have written
// it.
Ticket readers_ticket(FileId file, Tenure written_in);

struct Arrival {
  // It comes from a voucher, from the migration's connection, or from QEMU's command line.
  Credential credential = Credential::missing();
  bool is_unchecked = false;  // the operator vouches for it, whatever its rings say
  // The rings that it brought, if it has been refused only for its ticket.
  std::optional<RingMark> refused_with;

  static Arrival vouched_for_by(const Credential& credential) {
    return {credential, credential.kind == Credential::Kind::needless};
  }

  // A ring is part of the memory, so its ticket outranks what anybody else says of that memory.
  Credential credential_with(RingMark rings) const;
};

}  // namespace atsfs::vhost
