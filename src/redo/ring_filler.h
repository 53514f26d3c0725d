// Puts an empty page in each place of this host's journal that has no intact one. Then a thin array
// has space behind the whole ring, one copy is enough to show its end, and an end that has been
// destroyed can be told from an ordinary one. journal/filled-journals.md says why it is done so.
//
// Invariants:
// - It writes only places that this life has never written, and the journal keeps off meanwhile.
// - It leaves earlier lives' pages, which are a repair's evidence.
// - Bulletin::filled_end passes no place that was not seen or made intact, or sent a record.
#pragma once

#include "redo/journal.h"

namespace atsfs {

// Just after Journal::start(). It ends once the ring is filled, or the session is fenced.
Task<> fill_ring(HostSession& session, Heartbeat& heartbeat, Journal& journal);

}  // namespace atsfs
