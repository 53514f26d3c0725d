#include <charconv>

#include "base/parsed_option.h"
#include "cli/command.h"
#include "cli/report.h"
#include "cli/setting_calls.h"
#include "layout/policy.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string directory;
  std::optional<uint64_t> weight;  // nothing leaves it as it is, and 0 is none
  bool json = false;
};

Result<std::optional<uint64_t>> parse_weight(std::string_view text) {
  if (text == "off") return 0;
  uint64_t weight = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), weight);
  if (error == std::errc() && end == text.end() && weight >= 1 && weight <= max_weight)
    return weight;
  return fail(Code::invalid, "give a whole number from 1 to {}, or \"off\"", max_weight);
}

Result<int> run(const Options& options) {
  Json request{{"command", "weight"}};
  ASSIGN(request["inode"], directory_at(options.directory));
  Json settings;
  if (options.weight) settings["weight"] = *options.weight;
  ASSIGN(const Json answer, call_to_set(options.directory, request, settings));
  ASSIGN(const uint64_t weight, field<uint64_t>(answer, "weight"));
  if (options.json) {
    print_json(Json{{"weight", weight != 0 ? Json(weight) : Json()}});
  } else if (weight == 0) {
    say("{} has no weight.\n", options.directory);
  } else {
    say("On a busy array, all images in {} together have a weight of {}.\n", options.directory,
        weight);
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("DIRECTORY", options->directory, "On a mounted volume")->required();
  add_parsed(app, "WEIGHT", options->weight, parse_weight,
             "For all images beneath it together, or off. Any other image has 1");
  app.add_flag("--json", options->json, "Print the weight as JSON");
  add_examples(app, {"atsfs weight /srv/vms/acme 3", "atsfs weight /srv/vms/acme off",
                     "atsfs weight /srv/vms/acme"});
  return [options] { return run(*options); };
}

const Command command("weight", "Set a directory's share of a busy array, or show it", define);

}  // namespace
}  // namespace atsfs::cli
