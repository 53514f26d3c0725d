#include "cli/report.h"

namespace atsfs::cli {
namespace {

OrderedJson for_scripts(const Json& row) {
  auto seconds = [&](const char* name) {
    return row.contains(name) ? Json(in_seconds(Duration(row[name].get<int64_t>()))) : Json();
  };
  return {{"image", row["image"]},
          {"socket", row["socket"]},
          {"file", row.value("file", Json())},
          {"read_only", row["read_only"]},
          {"state", row["state"]},
          {"guest_process", row["guest_process"]},
          {"problem", text_or_null(row["problem"])},
          {"last_claim_seconds", seconds("last_claim_nanoseconds")},
          {"last_hand_over_seconds", seconds("last_hand_over_nanoseconds")}};
}

void print_for_people(const Json& rows) {
  Table table{{"IMAGE", "KIND", "PATH", "MODE", "STATE", "QEMU", "PROBLEM"}};
  for (const Json& row : rows) {
    const char* kind = row["socket"].is_null() ? "file" : "socket";
    table.push_back({printable(row["image"]), kind, printable(row[kind]),
                     row["read_only"] ? "ro" : "rw", row["state"],
                     row["guest_process"].is_null() ? "" : row["guest_process"].dump(),
                     printable(row["problem"])});
  }
  print_table(table);
}

Result<int> run(const ReportOptions& options) {
  ASSIGN(const Json rows, call_daemon(options.target, {{"command", "exports"}}));
  if (options.json) {
    OrderedJson exports = OrderedJson::array();
    for (const Json& row : rows) exports.push_back(for_scripts(row));
    print_json({{"exports", exports}});
  } else if (rows.empty()) {
    say("This host exports no image of the volume.\n");
  } else {
    print_for_people(rows);
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  app.add_option("MOUNTPOINT", options->target, "Where the volume is mounted")->required();
  app.add_flag("--json", options->json, "Print JSON, with times in seconds");
  add_examples(app, {"atsfs exports /srv/vms"});
  return [options] { return run(*options); };
}

const Command command("exports", "List this host's exports and their VMs", define);

}  // namespace
}  // namespace atsfs::cli
