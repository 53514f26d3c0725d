#include <charconv>

#include "base/parsed_option.h"
#include "cli/command.h"
#include "cli/report.h"
#include "cli/setting_calls.h"
#include "cli/snapshot_calls.h"
#include "layout/caps.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

using Cap = std::optional<uint64_t>;  // nothing leaves it as it is

struct Options {
  std::string image;
  Cap requests, bytes;
  bool is_total = false, json = false;
};

Result<Cap> parse_requests(std::string_view text) {
  if (text == "off") return 0;
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end()) return number;
  return fail(Code::invalid, "\"{}\" is neither a whole number nor \"off\"", text);
}

// Whoever gives a bare 100 means 100M, and would stop the guest.
Result<Cap> parse_bytes(std::string_view text) {
  if (text == "off") return 0;
  ASSIGN(const uint64_t bytes, parse_size(text));
  if (bytes == 0 || bytes >= 4 * KiB) return bytes;
  return fail(Code::invalid, "the least is 4K a second; give a unit, as in 100M");
}

Result<int> run(const Options& options) {
  const Result<uint64_t> directory = directory_at(options.image);
  if (options.is_total) TRY(directory);
  ASSIGN(const uint64_t inode, directory ? directory : image_at(options.image));
  Json request{{"command", options.is_total ? "total-limit" : "limit"},
               {"inode", inode},
               {"is_directory", directory.has_value()}};
  Json settings;
  if (options.requests) settings["iops"] = *options.requests;
  if (options.bytes) settings["bandwidth"] = *options.bytes;
  ASSIGN(const Json answer, call_to_set(options.image, request, settings));
  Caps caps;
  ASSIGN(caps.requests, field<uint64_t>(answer, "iops"));
  ASSIGN(caps.bytes, field<uint64_t>(answer, "bandwidth"));
  if (options.json) {
    print_json(caps_to_json(caps));
  } else if (caps) {
    const char* subject = options.is_total ? "The total of " : directory ? "Each file in " : "";
    say("{}{} is limited to {}.\n", subject, options.image, describe_caps(caps));
  } else {
    say("{} has no {}limit.\n", options.image, options.is_total ? "total " : "");
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image,
                 "A file on a mounted volume, or a directory for each file beneath it")
      ->required();
  add_parsed(app, "--iops", options->requests, parse_requests, "Requests a second, or 0 or off")
      ->type_name("N");
  add_parsed(app, "--bandwidth", options->bytes, parse_bytes, "Bytes a second, or 0 or off")
      ->type_name("SIZE");
  app.add_flag("--total", options->is_total,
               "For all files beneath a directory together, on all hosts");
  app.add_flag("--json", options->json, "Print the limits as JSON");
  add_examples(app, {"atsfs limit /srv/vms/web.raw --iops 2000 --bandwidth 100M",
                     "atsfs limit /srv/vms/web.raw --iops off", "atsfs limit /srv/vms/web.raw",
                     "atsfs limit /srv/vms/acme --total --iops 20000"});
  return [options] { return run(*options); };
}

const Command command("limit", "Set or show a limit on IOPS and bandwidth", define);

}  // namespace
}  // namespace atsfs::cli
