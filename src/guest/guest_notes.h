// Facts about a guest's file that outlast the daemon, kept among the entries of
// fuse/guest_files.h.
#pragma once

#include "guest/host.h"

namespace atsfs {

std::string name_of_entry(Process guest, FileId file);
bool has_an_entry(Host& host, Process guest, FileId file);  // one on a socket has none

// The next three are the words of its entry, which must exist, and so they end with that.

// That guest has the file open to write only while it may write it: QEMU's auto-read-only.
void note_reopener(Host& host, Process guest, FileId file);
bool is_reopener(Host& host, Process guest, FileId file);

// Its memory is known to fit that file, which it only reads: see fuse/arriving_readers.h.
void note_admitted_reader(Host& host, Process guest, FileId file);
bool is_admitted_reader(Host& host, Process guest, FileId file);

// The list that ended the ticket which it has brought for that file (saved_bases.h). There is none
// if it came in another way.
void note_brought_list(Host& host, Process guest, FileId file, std::optional<std::string> list);
std::optional<std::string> brought_list(Host& host, Process guest, FileId file);

// The same, of the last word for that file.
Status note_bases(Host& host, FileId file, Ticket ticket, std::optional<std::string> list);
std::optional<std::string> bases_for(Host& host, FileId file, Ticket ticket);

}  // namespace atsfs
