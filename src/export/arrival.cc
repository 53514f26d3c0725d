#include "export/arrival.h"

#include <xxhash.h>

#include "base/hooks.h"

namespace atsfs::vhost {

Ticket readers_ticket(FileId file, Tenure written_in) {
  const uint64_t inode = file.inode_number();
  return {XXH3_64bits_withSeed(&inode, sizeof inode, written_in.value) | 1};
}

Credential Arrival::credential_with(RingMark rings) const {
  if (is_unchecked && rings.ticket != promised_form(rings.ticket)) return credential;
  // A guest that boots has new rings, but so has a target between two drivers.
  if (rings.state == RingState::unused) {
    Credential shown =
        guard("target_without_rings_is_checked") ? credential : Credential::needless();
    shown.has_no_ring = true;
    return shown;
  }
  if (!guard("ring_shows_its_ticket")) return Credential::needless();
  if (rings.ticket != Ticket{} && rings.ticket != credential.ticket)
    return Credential::of(rings.ticket);
  return credential.names_a_hold() ? credential : Credential::missing();
}

}  // namespace atsfs::vhost
