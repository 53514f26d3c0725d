#include "cli/command.h"
#include "cli/snapshot_calls.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

Result<int> run(const std::string& image, bool on) {
  Json request{{"command", "protect"}, {"on", on}};
  ASSIGN(request["inode"], image_at(image));
  TRY(call_through_restarts(image, request));
  say("{} {} be written, renamed or deleted.\n", image, on ? "can no longer" : "can");
  return 0;
}

template <bool on>
Action define(CLI::App& app) {
  auto image = std::make_shared<std::string>();
  app.add_option("IMAGE", *image, "A file on a mounted volume")->required();
  add_examples(app, {fmt::format("atsfs {} /srv/vms/templates/debian.raw", app.get_name())});
  return [image] { return run(*image, on); };
}

const Command protect("protect", "Keep everybody, even root, from changing or deleting an image",
                      define<true>);
const Command unprotect("unprotect", "Let a protected image be changed again", define<false>);

}  // namespace
}  // namespace atsfs::cli
