// How a daemon leaves the terminal, and tells whoever started it that it is ready.
#pragma once

#include <optional>

#include "base/result.h"
#include "cli/daemon_log.h"

namespace atsfs::cli {

// In the log, and in `systemctl status` until the daemon is ready.
void announce_wait(const std::string& why);

class Startup {
 public:
  // Forks. The child gets nothing. The parent waits until the child is ready or has ended, and gets
  // the exit code to leave with. Call it before there are threads.
  Result<std::optional<int>> go_into_background();
  // Tells the parent and systemd. In the background, the log goes to syslog from here on.
  void announce_ready(DaemonLog& log);

 private:
  int pipe_to_parent_ = -1;
};

}  // namespace atsfs::cli
