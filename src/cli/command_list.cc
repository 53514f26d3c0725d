#include "cli/command_list.h"

#include <algorithm>

#include "base/assert.h"

namespace atsfs::cli {
namespace {

struct Group {
  std::string heading;  // the help leaves out a group that has none
  std::vector<std::string> names;
};

std::vector<Group> groups() {
  return {
      {"Volume commands", {"qualify", "format", "mount", "burn-in", "add-path", "grow", "upgrade"}},
      {"Image commands",
       {"ls", "info", "du", "cp", "resize", "move", "protect", "unprotect", "export", "exports",
        "unexport"}},
      {"Snapshot and backup commands",
       {"snapshot", "clone", "children", "flatten", "backup", "diff", "send", "receive"}},
      {"Tenant commands", {"quota", "limit", "weight"}},
      {"Monitoring commands", {"status", "top", "why", "hosts", "events", "report"}},
      {"Maintenance and recovery commands", {"host", "restart", "vm", "resume", "evict", "check"}},
      {"Internal commands", {"handoff", "ticket", "can-migrate", "inspect"}},
      // Only the daemon and its keeper run these.
      {"", {"keep", "warden", "fd-proxy", "ring-proxy"}}};
}

}  // namespace

std::map<std::string, Action> add_commands(CLI::App& app) {
  std::map<std::string, Action> actions;
  for (const Group& group : groups()) {
    for (const std::string& name : group.names) {
      const auto command = std::ranges::find(all_commands(), name, &Command::name);
      ATSFS_ASSERT(command != all_commands().end());
      CLI::App* parser = app.add_subcommand(name, (*command)->summary)->footer("");
      actions[name] = (*command)->define(*parser);
      parser->group(group.heading);  // afterwards, or its own subcommands would inherit that
    }
  }
  ATSFS_ASSERT(actions.size() == all_commands().size());
  return actions;
}

}  // namespace atsfs::cli
