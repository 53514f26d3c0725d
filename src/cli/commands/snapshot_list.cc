#include "cli/clones.h"
#include "cli/commands/snapshot.h"
#include "cli/listed_snapshots.h"
#include "cli/report.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string image;
  bool json = false;
};

Result<int> run(const Options& options) {
  ASSIGN(const std::vector<ListedSnapshot> snapshots, list_snapshots(options.image, true));
  std::vector<ListedClone> clones;
  if (std::ranges::any_of(snapshots, &ListedSnapshot::has_been_cloned)) {
    ASSIGN(clones, list_clones(options.image));
  }
  OrderedJson json = OrderedJson::array();
  Table table{{"NAME", "TAKEN", "SIZE", "DELETING FREES"}};
  for (const ListedSnapshot& snapshot : snapshots) {
    const uint64_t its_clones = std::ranges::count(clones, snapshot.id.epoch, &ListedClone::epoch);
    json.push_back({{"name", snapshot.name},
                    {"size", snapshot.size},
                    {"time", in_seconds(snapshot.time.time_since_epoch())},
                    {"frees", its_clones > 0 ? 0 : snapshot.freed_by_deleting},
                    {"clones", its_clones},
                    {"identity", fmt::format("{:016x}", snapshot.id.identity.value)}});
    table.push_back({snapshot.name, local_time(snapshot.time), format_size(snapshot.size),
                     its_clones > 0 ? "nothing: it has " + counted(its_clones, "clone", "clones")
                                    : format_size(snapshot.freed_by_deleting)});
  }
  if (options.json) {
    print_json(json);
  } else if (snapshots.empty()) {
    say("{} has no snapshots.\n", options.image);
  } else {
    print_table(table);
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image, "A file on a mounted volume")->required();
  app.add_flag("--json", options->json, "Print JSON, with sizes in bytes and times in seconds");
  add_examples(app, {"atsfs snapshot list /srv/vms/web.raw"});
  return [options] { return run(*options); };
}

const SnapshotCommand command("list",
                              "Show an image's snapshots, and what deleting each would free",
                              define);

}  // namespace
}  // namespace atsfs::cli
