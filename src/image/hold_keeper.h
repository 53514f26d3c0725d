// Keeps the lease's tickets true while this host writes the file: as a guest begins a hold or goes
// on, and before any change. Each call needs the writer lease, and is one step of its LeaseHolder.
//
// A guest that claims the lease, writes and releases it costs no command here. Its claim carries
// its ticket, the root page voids the list, and its release enters the ticket.
#pragma once

#include "image/lease_holder.h"
#include "lease/ticket_rule.h"

namespace atsfs {

class HoldKeeper {
 public:
  HoldKeeper(ImageContext& context, LeaseHolder& lease_holder)
      : context_(context), lease_holder_(lease_holder), holds_(lease_holder.holds()) {}

  // Code::busy if it must wait for a guest of this host. `is_a_new_tenure` if the lease was not
  // held when `user` asked for it.
  Task<Status> begin(User& user, Purpose purpose, bool is_a_new_tenure);
  // For a holder that has drawn another ticket.
  Task<Status> renew(User& user);
  // Before a change of content. On success User::is_clear, unless a hold has begun or ended
  // meanwhile.
  Task<Status> clear_the_way(User& user);
  // Before a change that only grows the file or reserves space.
  Task<Status> keep_the_list();
  // The lease shows this holder's ticket, in place of that of a guest with which it shares the
  // disk.
  Task<Status> bring_forward(User& user);

 private:
  ImageContext& context_;
  LeaseHolder& lease_holder_;
  Holds& holds_;
};

}  // namespace atsfs
