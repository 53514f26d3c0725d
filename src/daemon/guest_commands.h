// The control socket's commands for moving a guest: handoff, cancel_handoff, vouch, ticket and
// can-migrate.
#pragma once

namespace atsfs {

class Daemon;

void add_guest_commands(Daemon& daemon);

}  // namespace atsfs
