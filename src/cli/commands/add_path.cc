#include "cli/command.h"
#include "cli/target.h"
#include "device/iscsi/address.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string mountpoint, url;
};

Result<int> run(const Options& options) {
  // The daemon must not wait for a name server, so it is given the address.
  ASSIGN(const IscsiLogin login, parse_iscsi_url(options.url));
  const std::string url =
      fmt::format("iscsi://{}{}{}/{}/{}", login.chap_user, login.chap_user.empty() ? "" : "@",
                  login.portal, login.target, login.lun);
  ASSIGN(const Json answer,
         call_daemon(options.mountpoint, {{"command", "add-path"}, {"url", url}}));
  ASSIGN(const std::string all, field<std::string>(answer, "url"));
  say("The daemon has the path until it restarts. To keep it, give this in the volume's\n"
      "configuration file, or wherever else its URL is:\n\n    url = \"{}\"\n",
      all);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("MOUNTPOINT", options->mountpoint, "Where the volume is mounted")->required();
  app.add_option("URL", options->url, "The same LUN, through another portal")->required();
  add_examples(app, {"atsfs add-path /srv/vms iscsi://10.0.2.1/iqn.2027-01.com.example:vms/0"});
  return [options] { return run(*options); };
}

const Command command("add-path", "Use a further iSCSI portal, while mounted", define);

}  // namespace
}  // namespace atsfs::cli
