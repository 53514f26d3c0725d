#include "machine/fd_proxy.h"

#include <sys/prctl.h>

#include <csignal>

#include "cli/command.h"

namespace atsfs::cli {
namespace {

Result<int> run() {
  prctl(PR_SET_NAME, "atsfs-fd-proxy");
  // Those are for the daemon, which needs its fd proxy until it has gone.
  for (int number : {SIGTERM, SIGINT, SIGUSR2, SIGHUP}) std::signal(number, SIG_IGN);
  TRY(run_fd_proxy());
  return 0;
}

Action define(CLI::App&) { return run; }

const Command command("fd-proxy", "Handle the descriptors that exports' clients send", define);

}  // namespace
}  // namespace atsfs::cli
