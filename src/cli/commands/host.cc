#include <algorithm>

#include "cli/commands/host_list.h"
#include "cli/drained.h"
#include "machine/mount_table.h"
#include "volume/policies.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string path, host;
};

Task<Result<int>> require_host(std::string name, const check::Reader& reader) {
  CO_ASSIGN(const check::HostSurvey survey, co_await check::survey_hosts(reader));
  auto has_the_name = [&](const check::HostView& host) { return host.slot.name == name; };
  if (std::ranges::any_of(survey.hosts, has_the_name)) co_return 0;
  co_return fail(Code::not_found, "no host is named '{}'; see 'atsfs hosts'", name);
}

Result<int> drain(const std::string& mountpoint, const std::string& host) {
  TRY(report_on(mountpoint, std::bind_front(require_host, host)));
  TRY(set_drained(mountpoint, host, true));
  say("{0} takes no more guests. Migrate those that it has: `atsfs ls {1} --holder {0}` lists "
      "their disks.\n",
      host, mountpoint);
  return 0;
}

Result<int> undrain(const std::string& mountpoint, const std::string& host) {
  ASSIGN(const bool was_drained, is_drained(mountpoint, host));
  if (!was_drained) TRY(report_on(mountpoint, std::bind_front(require_host, host)));
  TRY(set_drained(mountpoint, host, false));
  say("{} takes guests.\n", host);
  return 0;
}

Result<int> forget(const std::string& mountpoint, const std::string& host) {
  TRY(call_through_restarts(mountpoint, {{"command", "forget"}, {"host", host}}));
  TRY(set_drained(mountpoint, host, false));
  say("{} is no longer listed. It can mount again at any time.\n", host);
  return 0;
}

// For a volume that no host can mount until some are forgotten.
Task<Result<int>> forget_on_the_lun(std::string host, HostSession& session) {
  CO_TRY(require_the_format(session.superblock().features));
  CO_TRY(require_no_repair(session.superblock()));
  Registry registry(session);
  CO_TRY(co_await forget_host(session, registry, host));
  say("{} is no longer listed. It can mount again at any time.\n", host);
  co_return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  auto add = [&](const char* name, const char* summary) {
    CLI::App* verb = app.add_subcommand(name, summary);
    verb->add_option("MOUNTPOINT", options->path, "On any host")->required();
    verb->add_option("HOST", options->host, "As `atsfs hosts` names it")->required();
    return verb;
  };
  const CLI::App* draining = add("drain", "Let no guest start on it or move to it");
  const CLI::App* undraining = add("undrain", "Let it take guests again");
  CLI::App* forgetting =
      add("forget", "Stop listing a host that has been scrapped, and warning of it");
  forgetting->get_option("MOUNTPOINT")->description("On any host, or the LUN's URL");
  app.require_subcommand(1);
  add_examples(app, {"atsfs host drain /srv/vms host7", "atsfs host undrain /srv/vms host7",
                     "atsfs host forget /srv/vms host9"});
  return [=]() -> Result<int> {
    if (forgetting->parsed() && is_device_url(options->path))
      return with_no_slot(options->path, std::bind_front(forget_on_the_lun, options->host));
    ASSIGN(const MountEntry mount, find_mount(options->path));
    const auto action = draining->parsed() ? drain : undraining->parsed() ? undrain : forget;
    return action(mount.mountpoint.string(), options->host);
  };
}

const Command command("host", "Drain a host for maintenance, or forget a scrapped one", define);

}  // namespace
}  // namespace atsfs::cli
