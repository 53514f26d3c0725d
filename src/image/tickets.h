// All that a front end says and asks about a guest's ticket. lease/ticket_rule.h has the rule.
//
// A hold is one guest's right to write one file. Once show() has made a handle a guest's:
// - A hold begins at set_access(Access::exclusive), at a first change, or at begin_hold(). Each
//   fails with Code::superseded if the ticket is bad or missing, and with Code::busy beside another
//   holder. A refusal changes nothing on the disk, and a later show() may overcome it.
// - It ends in order when the access is lowered, or the handle closed: the release of the lease
//   enters its ticket. After Handle::strand(), or a fence, nothing is entered.
// - A restart and a resume keep it, with its ticket. So keep the Token, by Handle::keep_token().
// - The handles that one process has of one file share it: see Handle::reopen() and set_process().
//
// A handle must stay open until each call has returned.
#pragma once

#include <vector>

#include "image/handle.h"
#include "lease/voucher.h"

namespace atsfs::tickets {

// What a manager's word is worth now, through any handle of the file. Code::superseded for a bad
// ticket, and Code::busy unless that host holds the file. If the hold is still going on, this names
// this host as its successor.
Task<Result<Credential>> redeem(Handle& any, Voucher voucher);

// Replaces what the guest had to show. One that holds the file keeps its ticket, and only
// GuestState::is_overwritten is forgiven, by the operator's word. A guest with no
// locks that shows a holder's ticket, and is open for writing, begins its own hold by itself once
// that one has ended in order.
void show(Handle& handle, Credential credential);

// For a guest with no locks that boots, or has held the file before, as it opens that for writing.
// It waits for no other holder. If that one's host is silent, the hold begins after the takeover.
Task<Status> begin_hold(Handle& handle);
// For a guest with no locks that has its memory and a ticket, and is about to run. Its hold begins
// now if it was restored, or once a source on this host has ended.
Task<> note_arrival(Handle& handle);
// The hold of a guest with no locks lasts for as long as this handle too, though it only reads.
void extend_hold(Handle& handle);
Task<Status> end_hold(Handle& handle);  // in order, unless it has a lock
// A holder goes on after what may have been a switchover, so it gets a new ticket. If that fails,
// or the handle is suspended, its next change sees to it. It does nothing to any other handle.
Task<> go_on(Handle& handle);
// A guest has just got a reader lease, so its memory fits the file as that is now.
void note_reader_lease(Handle& handle);
// A holder's ticket is about to be kept with a save, of which its QEMU has said nothing. So it must
// not write under that ticket again.
void give_to_a_save(Handle& handle);
// For a guest that has reset its rings: its next hold, or go_on(), continues the last. See
// Credential::has_no_ring.
void keep_ticket(Handle& handle);

// A source's connections, the busiest first, without those that it had as it last took up its
// disks. They go out with the end of its hold, or by publish(). An empty list changes nothing.
void set_links(Handle& handle, const std::vector<LinkHash>& links);
// It needs no hold, only the lease's ticket. It sends no command if nothing has changed.
Task<Status> publish(Handle& handle);
// Adds to the connections that a guest has had before its first hold. If the lease has one of them,
// the guest gets the lease's ticket: at any attempt to begin that hold, or at match_links().
void offer_links(Handle& handle, const std::vector<LinkHash>& had);
// Reads the lease, and also notes whether its holder is heard, which a later show() keeps. True
// once the guest has something to show.
Task<Result<bool>> match_links(Handle& handle);
// From memory: it holds the file and a successor is named, or its own source may still hold it.
bool has_a_successor(Handle& handle);
// Just after a hold has ended: it has left links, and no host is named. So a target's host may have
// yet to see the connection.
bool may_have_an_untold_target(Handle& handle);

}  // namespace atsfs::tickets
