// What a QEMU's calls on a file mean for its ticket (image/tickets.h).
//
//   The call                     With locks               With none
//   its first open               it shows what it has     likewise
//   an open for writing          a hold may begin early   a hold begins, or gets a new ticket
//   a lock of byte 101           a hold begins            -
//   an unlock of it              the hold ends            -
//   a seek to the end            -                        a new ticket, unless it has just opened
//                                                         or resized the file
//   another open, only to read   it may switch over       likewise
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// For a guest that has no other descriptor of the file. `brings_memory` is by its command line.
Task<Credential> first_credential(Request request, Opening& opening, Process guest,
                                  bool brings_memory);
// Before its locks change, for a guest that is about to write. If it has arrived, a file that it
// has kept from every writer so far needs no ticket.
void excuse_backing_file(Host& host, Opening& opening);
// Once an open has been allowed. These do nothing unless the opening is a guest's.
Task<Status> note_guests_open(Request request, Opening& opening);
// Before the answer to a seek to the end, which is how QEMU takes up a disk after a switchover.
Task<Status> note_guests_seek(Request request, Opening& opening);
// After Code::busy or Code::superseded. If the guest has no ticket, the log says how to give it
// one.
Task<> explain_missing_ticket(Filesystem& filesystem, Opening& opening);

}  // namespace atsfs::fuse
