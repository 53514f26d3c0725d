// What `atsfs report` asks of a daemon. It answers from memory, so it works while the LUN does not.
// The answer names no file, login or secret.
#pragma once

namespace atsfs {

class Daemon;

void add_report_command(Daemon& daemon);

}  // namespace atsfs
