#include "serve/porter.h"

#include <sys/prctl.h>

#include <csignal>

#include "cli/command.h"

namespace atsfs::cli {
namespace {

Result<int> run() {
  prctl(PR_SET_NAME, "atsfs-porter");
  // Those are for the daemon, which needs its porter until it has gone.
  for (int number : {SIGTERM, SIGINT, SIGUSR2, SIGHUP}) std::signal(number, SIG_IGN);
  TRY(run_porter());
  return 0;
}

Action define(CLI::App& app) {
  app.group("");  // only the daemon runs it, so it is in no list
  return run;
}

const Command command("porter", "Handle the descriptors that exports' clients send", define);

}  // namespace
}  // namespace atsfs::cli
