#include "base/files.h"
#include "base/parsed_option.h"
#include "cli/command.h"
#include "cli/report.h"
#include "cli/setting_calls.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string directory;
  std::optional<uint64_t> bytes;  // nothing leaves it as it is, and 0 is none
  bool json = false;
};

// Whoever gives a bare 500 means 500G, and would stop every guest there.
Result<std::optional<uint64_t>> parse_quota(std::string_view text) {
  if (text == "off") return 0;
  ASSIGN(const uint64_t bytes, parse_size(text));
  if (bytes >= block_bytes) return bytes;
  return fail(Code::invalid, "the least is 1M; give a unit, as in 500G, or \"off\"");
}

Result<int> run(const Options& options) {
  Json request{{"command", "quota"}};
  ASSIGN(request["inode"], directory_at(options.directory));
  Json settings;
  if (options.bytes) settings["bytes"] = *options.bytes;
  ASSIGN(const Json answer, call_to_set(options.directory, request, settings));
  ASSIGN(const uint64_t quota, field<uint64_t>(answer, "bytes"));
  ASSIGN(const uint64_t used, field<uint64_t>(answer, "used_bytes"));
  if (options.json) {
    print_json(Json{{"quota_bytes", quota != 0 ? Json(quota) : Json()}, {"used_bytes", used}});
  } else if (quota == 0) {
    say("{} uses {}, and has no quota.\n", options.directory, format_size(used));
  } else {
    say("{} uses {} of its quota of {}.{}\n", options.directory, format_size(used),
        format_size(quota), used >= quota ? " Guests there pause when they need space." : "");
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("DIRECTORY", options->directory, "On a mounted volume")->required();
  add_parsed(app, "SIZE", options->bytes, parse_quota, "What all beneath it may use, or off");
  app.add_flag("--json", options->json, "Print the quota and what is used as JSON");
  add_examples(app, {"atsfs quota /srv/vms/acme 2T", "atsfs quota /srv/vms/acme off",
                     "atsfs quota /srv/vms/acme"});
  return [options] { return run(*options); };
}

const Command command("quota", "Limit the space that a directory uses, or show its quota", define);

}  // namespace
}  // namespace atsfs::cli
