// How an incarnation ended, kept for a while after its slot has been reused.
#pragma once

#include "claim/claim.h"
#include "layout/slot.h"

namespace atsfs {

// Nothing waits for an event, so a failure is not reported.
inline Task<> record_event(HostSession& session, EventRecord event, Lane lane) {
  Claim<EventRecord> claim(session, session.geometry().event(event.victim), lane);
  Status loaded = co_await claim.load();
  if (loaded || failed_with(loaded, Code::damaged)) {
    (void)co_await claim.try_write(std::move(event), ClaimedSector::Damage::overwrite);
  }
}

}  // namespace atsfs
