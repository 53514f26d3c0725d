#include "restart/warden.h"

#include <sys/prctl.h>
#include <unistd.h>

#include "cli/command.h"

namespace atsfs::cli {
namespace {

Result<int> run(const std::string& mountpoint) {
  prctl(PR_SET_NAME, "atsfs-warden");
  setsid();  // whoever kills the daemon's group of processes kills its keeper too
  raise_descriptor_limit();
  ASSIGN(const MountEntry mount, find_mount(mountpoint));
  run_warden(mount);
  return 0;
}

Action define(CLI::App& app) {
  auto mountpoint = std::make_shared<std::string>();
  app.add_option("MOUNTPOINT", *mountpoint)->required();
  return [mountpoint] { return run(*mountpoint); };
}

const Command command("warden", "End a mount whose daemon and keeper have been killed", define);

}  // namespace
}  // namespace atsfs::cli
