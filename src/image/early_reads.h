// A guest with no locks boots even if it cannot begin its hold, and remembers what it reads.
//
// Invariants:
// - It reads nothing beside a holder that has written. It waits as a write would, and is refused
//   for good if that holder's host is alive.
// - Whatever else it reads, its credential names the last writer by then. A later one makes it bad.
#pragma once

#include "image/handle.h"
#include "image/views.h"

namespace atsfs {

// For a guest that boots, or a disk that is plugged in. Its first read lowers the tenure.
constexpr Credential has_read_nothing{.kind = Credential::Kind::needless, .tenure = {UINT32_MAX}};
// It may remember what was written up to then.
void note_reading(Credential& needless, Tenure written_in);

// Before any read through `view`. False if that must begin again.
Task<Result<bool>> admit_early_read(Handle& handle, const View& view);
bool reads_before_its_hold(const User& user);  // else it need not ask

// No ticket comes for a backing file, and a guest that arrives may have no lease of it until it
// runs. So its missing credential names the first tenure whose writes would be news to its memory.
// Just after an open. Nothing is known of a file that has a writer, which may be the guest's
// source.
Credential missing_as_of_now(Handle& handle);
bool is_written_since(const Credential& missing, Tenure written_in);
// A QEMU with locks asks for a reader lease before it runs, unless it means to share the file with
// writers. So only that lease is refused to it, and no read.
Credential judged_at_its_lock(Credential missing);
bool has_a_changed_base(const Token& token, Tenure written_in);
bool reads_a_changed_base(const Token& token, Tenure written_in);
Error base_has_changed();

}  // namespace atsfs
