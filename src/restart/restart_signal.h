// SIGUSR2 ends a daemon on the spot, as a crash would. It leaves one trace, by which the next
// daemon knows that none of the requests that it inherits was to blame.
#pragma once

#include <string>

namespace atsfs {

// Once, as a daemon starts. It uses up the last daemon's trace.
void heed_the_restart_signal(const std::string& run_directory);
bool was_last_daemon_told_to_restart();

}  // namespace atsfs
