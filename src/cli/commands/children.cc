#include "cli/clones.h"
#include "cli/listed_snapshots.h"
#include "cli/report.h"

namespace atsfs::cli {
namespace {

Result<int> run(const ReportOptions& options) {
  ASSIGN(const ListedSnapshot snapshot, find_snapshot(options.target));
  ASSIGN(const std::vector<ListedClone> clones, list_clones(snapshot.image));
  OrderedJson json = OrderedJson::array();
  for (const auto& [epoch, index, path] : clones) {
    if (epoch != snapshot.id.epoch) continue;
    if (options.json) {
      json.push_back({{"path", text_or_null(path)}, {"number", index.value}});
    } else if (path.empty()) {
      say(stderr, "File {} is a deleted clone, which stays for clones of its own.\n", index);
    } else {
      say("{}\n", printable(path));
    }
  }
  if (options.json) print_json(json);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  app.add_option("SNAPSHOT", options->target, "IMAGE@NAME")->required();
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs children /srv/vms/debian.raw@ready"});
  return [options] { return run(*options); };
}

const Command command("children", "List the clones of a snapshot", define);

}  // namespace
}  // namespace atsfs::cli
