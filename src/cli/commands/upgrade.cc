#include "cli/command.h"
#include "cli/target.h"
#include "layout/superblock.h"
#include "upgrade/convert.h"

namespace atsfs::cli {
namespace {

Task<Result<int>> convert(Runtime& runtime, Device& device) {
  ConversionProgress progress = [](std::string_view what) { say(stderr, "{}\n", what); };
  CO_ASSIGN(const bool converted, co_await convert_volume(runtime, device, progress));
  if (converted) say("The volume now has format {}.\n", current_format);
  co_return 0;
}

Result<int> run(const std::string& target) { return with_device(target, convert); }

Action define(CLI::App& app) {
  auto target = std::make_shared<std::string>();
  app.add_option("TARGET", *target, "A mountpoint, or the LUN's URL")->required();
  add_examples(app, {"atsfs upgrade iscsi://san/iqn.2027-01.com.example:vms/0"});
  return [target] { return run(*target); };
}

const Command command("upgrade", "Bring a volume's format up to this version of atsfs", define);

}  // namespace
}  // namespace atsfs::cli
