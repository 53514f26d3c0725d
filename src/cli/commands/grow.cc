#include "cli/command.h"
#include "cli/report.h"
#include "cli/target.h"
#include "device/kernel/resize.h"

namespace atsfs::cli {
namespace {

int report(uint64_t gained_bytes) {
  if (gained_bytes == 0) {
    say("The volume already fills its LUN. Enlarge the LUN on the array first.\n");
  } else {
    say("The volume has grown by {}.\n", format_size(gained_bytes));
  }
  return 0;
}

Task<Result<int>> grow(Volume& volume) {
  CO_ASSIGN(uint64_t gained_bytes, co_await volume.grow());
  co_return report(gained_bytes);
}

Result<int> grow_volume(const std::string& target) {
  if (is_device_url(target)) return as_member(target, grow);
  ASSIGN(Json answer, call_daemon(target, {{"command", "grow"}}));
  ASSIGN(uint64_t gained_bytes, field<uint64_t>(answer, "gained_bytes"));
  return report(gained_bytes);
}

Task<Result<int>> require_whole_lun(const check::Reader& reader) {
  const Geometry& geometry = reader.geometry();
  const uint64_t end = geometry.end().value, sectors = reader.device().info().sectors;
  const uint64_t unused = (sectors - std::min(sectors, end)) * sector_bytes;
  if (geometry.regions < geometry.max_regions || unused < geometry.region_blocks * block_bytes)
    co_return 0;
  co_return fail(Code::too_large,
                 "{} of the LUN stay unused: the volume has reached the {} that it "
                 "was formatted to allow",
                 format_size(unused), format_size(geometry.data_blocks() * block_bytes));
}

Result<int> run(const std::string& argument) {
  TRY(grow_volume(argument));
  ASSIGN(const Target target, resolve_target(argument));
  if (!is_kernel_device(target.url)) return report_on(argument, require_whole_lun);
  if (const Status told = tell_kernel_of_growth(target.url); !told) {
    return fail(told.error().code,
                "{} keeps its old size: {}. Run this again once every path and multipathd work",
                target.url, told.error().message);
  }
  say("{} has the LUN's size. Run this on every other host that uses a kernel device.\n",
      target.url);
  return report_on(argument, require_whole_lun);
}

Action define(CLI::App& app) {
  auto target = std::make_shared<std::string>();
  app.add_option("TARGET", *target, "A mountpoint, or the LUN's URL")->required();
  add_examples(app, {"atsfs grow /srv/vms"});
  return [target] { return run(*target); };
}

const Command command("grow", "Grow a volume to fill its enlarged LUN, while VMs run", define);

}  // namespace
}  // namespace atsfs::cli
