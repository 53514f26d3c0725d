// Only libvirt's hook knows domains, so it does the work: packaging/libvirt/atsfs_hook.
#include <unistd.h>

#include <filesystem>

#include "cli/command.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

constexpr const char* hook = "/etc/libvirt/hooks/qemu.d/atsfs";

struct Options {
  std::string action, place;
  std::vector<std::string> names;  // a host's, and then those of its domains
  bool json = false;
};

Result<int> run(Options options) {
  if (options.action == "recover" && options.names.empty())
    return fail(Code::invalid, "say whose domains: 'atsfs vm recover MOUNTPOINT HOST'");
  if (options.action != "recover" && !options.names.empty())
    return fail(Code::invalid, "only 'recover' takes a host");
  if (geteuid() != 0) return fail(Code::denied, "the domains on a volume are root's alone");
  std::error_code ignored;
  if (options.action != "watch" || !std::filesystem::is_regular_file(options.place, ignored)) {
    ASSIGN(const MountEntry mount, find_mount(options.place));
    options.place = mount.mountpoint;
  }
  std::vector<std::string> words{hook, "-", "vm-" + options.action, options.place,
                                 options.json ? "json" : "text"};
  words.insert(words.end(), options.names.begin(), options.names.end());
  std::vector<char*> arguments(words.size() + 1);
  for (size_t index = 0; index < words.size(); ++index) arguments[index] = words[index].data();
  execv(hook, arguments.data());
  return fail_with_errno(Code::not_found, "cannot run libvirt's hook {}, which the package links",
                         hook);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("ACTION", options->action,
                 "list: every host's domains. recover: start here those that HOST has lost. watch: "
                 "keep restarting the lost ones that have <atsfs:restart/>, as the package does")
      ->required()
      ->check(CLI::IsMember({"list", "recover", "watch"}));
  app.add_option("MOUNTPOINT", options->place, "For watch, also the volume's file of settings")
      ->required();
  app.add_option("HOST", options->names,
                 "For recover. Names of domains may follow, for only those");
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs vm list /srv/vms", "atsfs vm recover /srv/vms host2",
                     "atsfs vm recover /srv/vms host2 web db"});
  return [options] { return run(*options); };
}

const Command command("vm", "List libvirt's VMs, or start those of a dead host here", define);

}  // namespace
}  // namespace atsfs::cli
