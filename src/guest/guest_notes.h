// Two facts about a guest's file that outlast the daemon, kept among the entries of
// fuse/guest_files.h.
#pragma once

#include "guest/host.h"

namespace atsfs {

std::string name_of_entry(Process guest, FileId file);

// That guest has the file open to write only while it may write it: QEMU's auto-read-only. The note
// is the text of its entry, which must exist, and so ends with that.
void note_reopener(Host& host, Process guest, FileId file);
bool is_reopener(Host& host, Process guest, FileId file);

// What the ticket in the last word for that file says of its bases (saved_bases.h).
Status note_bases(Host& host, FileId file, Ticket ticket, const std::string& bases);
std::string bases_for(Host& host, FileId file, Ticket ticket);  // empty for any other ticket

}  // namespace atsfs
