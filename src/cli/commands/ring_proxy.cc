#include "vhost/ring_proxy.h"

#include <sys/prctl.h>

#include <csignal>

#include "cli/command.h"

namespace atsfs::cli {
namespace {

Result<int> run() {
  prctl(PR_SET_NAME, "atsfs-rings");
  // Those are for the daemon, which needs its ring proxy until it has gone.
  for (const int number : {SIGTERM, SIGINT, SIGUSR2, SIGHUP}) std::signal(number, SIG_IGN);
  TRY(vhost::run_ring_proxy());
  return 0;
}

Action define(CLI::App&) { return run; }

const Command command("ring-proxy", "Touch the memory of one guest on a socket", define);

}  // namespace
}  // namespace atsfs::cli
