#include "cli/command.h"
#include "cli/target.h"
#include "layout/superblock.h"
#include "upgrade/convert.h"

namespace atsfs::cli {
namespace {

Task<Result<int>> convert(Runtime& runtime, Device& device) {
  ConversionProgress progress = [](std::string_view what) { say(stderr, "{}\n", what); };
  CO_ASSIGN(const bool converted, co_await convert_volume(runtime, device, progress));
  if (converted) say("The volume now has format {}, which atsfs 0.1 refuses.\n", current_format);
  co_return 0;
}

int report(Features switched_on) {
  if (switched_on) {
    say("Switched on: {}. An atsfs that lacks any of these can no longer mount the volume.\n",
        to_string(switched_on));
  } else {
    say("The volume already has every feature of this atsfs.\n");
  }
  return 0;
}

Task<Result<int>> switch_on(Volume& volume) {
  CO_ASSIGN(const Features switched_on, co_await volume.switch_on(Features::of_this_program()));
  co_return report(switched_on);
}

Result<int> run(const std::string& target) {
  if (is_device_url(target)) {
    TRY(with_device(target, convert));
    return as_member(target, switch_on);
  }
  const Result<Json> answer =
      call_daemon(target, {{"command", "upgrade"}, {"features", Features::of_this_program().bits}});
  if (!answer) {
    if (const Result<Target> resolved = resolve_target(target);
        resolved && resolved->daemon && !resolved->daemon->contains("version")) {
      return fail(Code::busy,
                  "the daemon there is atsfs 0.1; unmount the volume on every host, and run "
                  "'atsfs upgrade {}'",
                  resolved->url);
    }
    return fail(answer.error());
  }
  ASSIGN(const uint64_t bits, field<uint64_t>(*answer, "switched_on"));
  return report({uint32_t(bits)});
}

Action define(CLI::App& app) {
  auto target = std::make_shared<std::string>();
  app.add_option("TARGET", *target, "A mountpoint, or the LUN's URL")->required();
  add_examples(
      app, {"atsfs upgrade /srv/vms", "atsfs upgrade iscsi://san/iqn.2027-01.com.example:vms/0"});
  app.footer(
      "Run it once every host has the new atsfs. It refuses until then, and cannot be undone.\n"
      "A volume made by atsfs 0.1 must first be unmounted everywhere, and be given by its URL.\n"
      "If it is interrupted, run it again.\n\n" +
      app.get_footer());
  return [target] { return run(*target); };
}

const Command command("upgrade", "Switch on the features of this version of atsfs", define);

}  // namespace
}  // namespace atsfs::cli
