#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "cli/command.h"
#include "restart/keeper.h"

namespace atsfs::cli {
namespace {

Result<int> run(const KeeperOptions& options) {
  prctl(PR_SET_NAME, "atsfs-keeper");
  spdlog::set_default_logger(spdlog::syslog_logger_mt("syslog", "atsfs", LOG_PID, LOG_DAEMON));
  Status kept = run_keeper(options);
  if (!kept) spdlog::error("{}", kept.error().message);
  TRY(kept);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<KeeperOptions>();
  app.add_option("MOUNTPOINT", options->mountpoint)->required();
  app.add_option("RESTART", options->restart_command);
  add_duration_option(app, "--patience", options->patience, "");
  return [options] { return run(*options); };
}

const Command command("keep", "Hold a mount while it has no daemon", define);

}  // namespace
}  // namespace atsfs::cli
