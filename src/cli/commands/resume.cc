#include "cli/command.h"
#include "cli/report.h"
#include "machine/mount_table.h"
#include "machine/process.h"
#include "machine/stopped_guests.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string target;
  bool list = false, end_taken = false, json = false;
};

void print_for_people(const Json& guests) {
  if (guests.empty()) return say("No guest here is waiting to be resumed.\n");
  Table table{{"PROCESS", "STATE", "FILES", "PROBLEM"}};
  std::set<std::string> states;
  for (const Json& guest : guests) {
    std::string files;
    for (const Json& file : guest["files"]) {
      files += (files.empty() ? "" : " ") + printable(file["path"]);
    }
    table.push_back({guest["process"].dump(), guest["state"], files, printable(guest["problem"])});
    states.insert(guest["state"].get<std::string>());
  }
  print_table(table);
  if (states.contains("resumed")) {
    say("\nLet each resumed guest run: 'cont' in QEMU's monitor, or 'virsh resume'.\n");
  }
  if (states.contains("refused")) say("\nA refused guest must be ended, and started again.\n");
}

// Those guests here that could not have their disks on another volume back.
Result<Json> find_hindered(const MountEntry& mount) {
  ASSIGN(const Json here, call_daemon(mount.mountpoint, {{"command", "resume"}, {"list", true}}));
  Json hindered = Json::array();
  for (const Json& guest : here) {
    for (const auto& other : other_volumes_of({guest["process"], guest["birth"]}, mount)) {
      const Result<Json> tried = call_daemon(
          other, {{"command", "resume"}, {"list", false}, {"trial", Json::array({guest})}});
      Json row = tried && !tried->empty() ? tried->front() : guest;
      const std::string problem = tried ? row.value("problem", "") : tried.error().message;
      if (problem.empty()) continue;
      row["problem"] = fmt::format("it also has a disk on {}: {}", other.string(), problem);
      hindered.push_back(std::move(row));
    }
  }
  return hindered;
}

// The path of an image cannot be looked up until the host has rejoined.
Result<Json> ask_daemon(const Options& options) {
  Json request = {{"command", "resume"}, {"list", options.list}};
  ASSIGN(const MountEntry mount, find_mount(options.target));
  std::error_code ignored;
  if (!std::filesystem::equivalent(options.target, mount.mountpoint, ignored) &&
      std::filesystem::absolute(options.target).lexically_normal() / "" != mount.mountpoint / "") {
    ASSIGN(request["inode"], file_at(options.target));
  }
  if (!options.list) {
    ASSIGN(request["hindered"], find_hindered(mount));
  }
  return call_daemon(options.target, request);
}

void end_if_taken(Json& guest) {
  if (!guest.value("taken", false)) return;
  const Status ended = end_process({guest["process"], guest["birth"]});
  if (ended) {
    guest["state"] = "ended";
  } else {
    guest["problem"] = fmt::format("{}; {}", guest.value("problem", ""), ended.error().message);
  }
}

Result<int> run(const Options& options) {
  ASSIGN(Json guests, ask_daemon(options));
  if (options.end_taken) std::for_each(guests.begin(), guests.end(), end_if_taken);
  if (options.json) {
    OrderedJson rows = OrderedJson::array();
    for (const Json& guest : guests) {
      rows.push_back({{"process", guest["process"]},
                      {"birth", guest.value("birth", uint64_t(0))},
                      {"state", guest["state"]},
                      {"taken", guest.value("taken", false)},
                      {"files", guest["files"]},
                      {"problem", text_or_null(guest["problem"])}});
    }
    print_json({{"guests", rows}});
  } else {
    print_for_people(guests);
  }
  auto is_resumed = [](const Json& guest) { return guest["state"] == "resumed"; };
  return options.list || std::all_of(guests.begin(), guests.end(), is_resumed) ? 0 : 1;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("TARGET", options->target,
                 "An image, for the guests that use it, or the mountpoint, for all on this host")
      ->required();
  CLI::Option* list =
      app.add_flag("--list", options->list, "Only show the guests that are waiting");
  // It clears away guests that can never run again; there is nothing to measure. It is off because
  // it kills them, with whatever their memory holds. Give it once they run elsewhere.
  // journal/binding-the-guest.md has why they are refused.
  app.add_flag("--end-taken", options->end_taken,
               "Kill each guest whose disk another host has taken")
      ->excludes(list);
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs resume /srv/vms", "atsfs resume /srv/vms/web.raw"});
  return [options] { return run(*options); };
}

const Command command("resume", "After this host was fenced, let its VMs use their disks again",
                      define);

}  // namespace
}  // namespace atsfs::cli
