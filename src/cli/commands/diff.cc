#include "cli/listed_snapshots.h"
#include "cli/report.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string old_snapshot, new_snapshot;
  bool json = false;
};

// There can be millions, so each is printed by itself.
void print_as_json(const std::vector<ChangedExtent>& extents) {
  say("[");
  for (const ChangedExtent& extent : extents) {
    say(R"({}  {{"offset": {}, "length": {}, "zero": {}}})",
        &extent == extents.data() ? "\n" : ",\n", extent.offset, extent.length, extent.is_zero);
  }
  say("{}]\n", extents.empty() ? "" : "\n");
}

void print_as_text(const std::vector<ChangedExtent>& extents) {
  say("{:>14}  {:>14}  NOW\n", "OFFSET", "LENGTH");
  for (const auto& [offset, length, is_zero] : extents)
    say("{:14}  {:14}  {}\n", offset, length, is_zero ? "zeros" : "data");
}

Result<int> run(const Options& options) {
  ASSIGN(const ListedSnapshot snapshot, find_snapshot(options.new_snapshot));
  ASSIGN(const ListedSnapshot base, find_base_of(snapshot, options.old_snapshot));
  ASSIGN(const std::vector<ChangedExtent> extents, list_changes(snapshot, base));
  options.json ? print_as_json(extents) : print_as_text(extents);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("OLD", options->old_snapshot, "A snapshot, as IMAGE@OLD")->required();
  app.add_option("NEW", options->new_snapshot,
                 "Another of that image, or one of a clone of OLD, as IMAGE@NEW")
      ->required();
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs diff /srv/vms/web.raw@monday /srv/vms/web.raw@tuesday --json"});
  return [options] { return run(*options); };
}

const Command command("diff", "List the bytes that may differ between two snapshots of an image",
                      define);

}  // namespace
}  // namespace atsfs::cli
