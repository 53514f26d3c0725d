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
//
// swtpm is like a QEMU with no locks, for the one file that it opens to read and write. Nothing on
// its command line says that it is a migration's target, so the word that was left for it does. It
// alone gets the kernel's cache, which its shared mapping needs. See journal/tpm-state.md.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// For a guest that has no other descriptor of the file.
Task<Credential> first_credential(Request request, Opening& opening, Process guest,
                                  Program program);
// Before an arriving guest's first hold. Its ticket's bases were judged at the word, but nothing
// has kept writers off them since, and their names may lead elsewhere.
Task<Status> check_saved_bases(Filesystem& filesystem, Opening& opening);
// Before its locks change, for a guest that is about to write. If it has arrived, a file that it
// has kept from every writer so far needs no ticket.
void excuse_backing_file(Host& host, Opening& opening);
// Once an open has been allowed. These do nothing unless the opening is a guest's.
Task<Status> note_guests_open(Request request, Opening& opening);
// Before the answer to a seek to the end, which is how QEMU takes up a disk after a switchover.
Task<Status> note_guests_seek(Request request, Opening& opening);
// After a truncate that has succeeded. QEMU seeks to the end after a resize, but not after it or
// the kernel has undone a change that failed. A seek that is wrongly expected would hide a `cont`,
// and one that is wrongly not costs only a new ticket. So in any doubt none is.
Task<> note_guests_truncate(Request request, Opening& opening, uint64_t before, uint64_t size);
// Whether this is a TPM's first write, and changes no byte. Its hold has then begun. A target saves
// what it has just loaded, and to write that would end the ticket of a source that may yet go on.
Task<Result<bool>> is_a_needless_save(Opening& opening, uint64_t offset, Buffers data);
// After Code::busy or Code::superseded. If the guest has no ticket, the log says how to give it
// one.
Task<> explain_missing_ticket(Filesystem& filesystem, Opening& opening);

}  // namespace atsfs::fuse
