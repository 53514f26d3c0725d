// The holds that this host's guests have of one file, and what its lease must say of them. No I/O:
// LeaseHolder and HoldKeeper write what this decides.
//
// Invariants:
// - A hold ends when no handle of its guest needs the writer lease. Its token says so before its
//   ticket is entered.
// - A user's changes skip HoldKeeper::clear_the_way() only while User::is_clear, which ends
//   whenever a ticket may become good, and whenever a hold begins.
#pragma once

#include <vector>

#include "image/users.h"
#include "lease/context.h"

namespace atsfs {

class Holds {
 public:
  // `recall` takes back what the workers have been lent.
  Holds(LeaseContext& context, Users& users, std::function<void()> recall)
      : context_(context), users_(users), recall_(std::move(recall)) {}

  // In all the handles of its guest.
  void amend(const User& user, const std::function<void(GuestState&)>& change);
  void draw(const User& user);  // unless it has
  void block_changes();
  bool has_a_lock(const User& user) const;

  // Of those that are awake.
  const User* find_holder(Ticket ticket) const;
  const User* find_holder_beside(const User* user) const;
  // To let go would hit only the hold that the lease shows.
  bool may_let_go() const;

  Credential own(Ticket ticket) const;  // for the guest whose hold it is
  void begin(User& user, const Finding& disk);
  void take_drawn_ticket(const User& user);
  void let_go(const User& holder);
  void note_unlock(const User& user);
  void note_leaving(User& user);
  // `lease` is null unless this host writes the file.
  void note_woken(const User& user, const LeaseRecord* lease);
  // Ends the holds that nobody needs.
  void review();

  // Those that have ended in order, and are not known to be in the lease.
  size_t ended() const { return ended_.size(); }
  void forget_ended(size_t count);
  // Enters those, and shows a running guest's ticket in place of one that nobody can use.
  void record(LeaseRecord& lease, Tenure written_in) const;
  // Code::busy if `user` may not change the content, since a guest is running on it. Guests share a
  // disk by their own choice, and QEMU's locks decide for qemu-io and QEMU's servers.
  Status check_is_no_outsider(const User& user) const;
  // These two are for guests with no locks. See lease/live_tickets.h.
  // Code::busy for a guest that boots beside one that may be migrating.
  Status check_welcome(const User& user, const LeaseRecord& lease);
  void outdate_saves_beside(User& writer);  // before strike_for()
  // For a lease that record() has seen. `writer` is about to change the file's content.
  void strike_for(const User& writer, LeaseRecord& lease, Tenure written_in) const;

 private:
  Ticket new_ticket(Process process) const;
  bool is_needed(const User& holder) const;
  void end(const User& holder);
  void show_a_holder(LeaseRecord& lease) const;

  LeaseContext& context_;
  Users& users_;
  const std::function<void()> recall_;
  std::vector<GuestState> ended_;
};

}  // namespace atsfs
