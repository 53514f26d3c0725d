#include "cli/command.h"
#include "cli/target.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string target, host;
};

Task<Result<int>> evict_from(std::string host, Volume& volume) {
  CO_TRY(co_await volume.evict(host));
  co_return 0;
}

Result<int> run(const Options& options) {
  if (is_device_url(options.target)) {
    TRY(as_member(options.target, std::bind_front(evict_from, options.host)));
  } else {
    TRY(call_daemon(options.target, {{"command", "evict"}, {"host", options.host}}));
  }
  say("{} is out of the volume. Its images can be started on any host.\n", options.host);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("TARGET", options->target, "A mountpoint, or the LUN's URL")->required();
  app.add_option("HOST", options->host, "If it is still running, its guests get I/O errors")
      ->required();
  add_examples(app, {"atsfs evict /srv/vms host7"});
  return [options] { return run(*options); };
}

const Command command("evict", "Fence a host now, so that others can use its images", define);

}  // namespace
}  // namespace atsfs::cli
