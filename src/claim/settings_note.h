// What shows that sector 0 has come from a backup: the superblock as its settings were last
// changed, far from the start of the LUN.
//
// - It is written after sector 0, and has the version which that had then. So only a superblock
//   that has gone back is behind it.
// - It also has the version of the copy, which is dated likewise.
// - A volume may have none, and one that cannot be read counts as none.
#pragma once

#include "claim/host_session.h"

namespace atsfs {

Task<Result<SettingsNote>> read_settings_note(Device& device, const Geometry& geometry);

// Code::damaged if sector 0 has gone back.
Task<Status> require_latest_settings(Device& device, const Geometry& geometry);

// Likewise; otherwise it brings the note up to date.
Task<Status> note_settings(HostSession& session);

// Likewise. A sector 0 that has gone back and lost nothing would seem to have lost a setting at its
// next change, so the note is brought down to its version.
Task<Status> prepare_note_for_a_change(HostSession& session);

// It looks first, since the change could hide a going back. One that fails may have been made.
template <typename T>
Task<Result<T>> with_a_note(HostSession& session, Task<Result<T>> change) {
  CO_TRY(co_await prepare_note_for_a_change(session));
  Result<T> result = co_await change;
  const Status noted = co_await note_settings(session);
  if (result) CO_TRY(noted);
  co_return result;
}

}  // namespace atsfs
