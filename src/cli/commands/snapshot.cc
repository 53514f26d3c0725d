#include "cli/commands/snapshot.h"

#include <map>

#include "cli/move/overlay.h"
#include "cli/snapshot_calls.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

struct Subcommand {
  std::string summary;
  Action (*define)(CLI::App&);
};

std::map<std::string, Subcommand>& subcommands() {
  static std::map<std::string, Subcommand> all;
  return all;
}

struct Options {
  std::vector<std::string> arguments;
  bool recursive = false, all = false;
};

Status check_target(const std::filesystem::path& path, const Options& options) {
  std::error_code ignored;
  if (!std::filesystem::is_directory(path, ignored)) {
    TRY(file_at(path));
  } else if (!options.recursive) {
    return fail(Code::is_directory, "{} is a directory; add -r for all its files", path.string());
  }
  return ok();
}

// Every argument is looked at before anything is changed.
Result<std::vector<SnapshotPath>> parse_all(const Options& options) {
  std::vector<SnapshotPath> paths;
  for (const std::string& argument : options.arguments) {
    SnapshotPath path{.image = argument};
    if (!options.all) {
      ASSIGN(path, parse_snapshot_path(argument));
    }
    TRY(check_target(path.image, options));
    paths.push_back(std::move(path));
  }
  return paths;
}

Status about(const SnapshotPath& path, const Status& status) {
  if (status) return ok();
  return fail(status.error().code, "{}: {}", path.image.string(), status.error().message);
}

Result<int> create(const Options& options) {
  ASSIGN(const std::vector<SnapshotPath> paths, parse_all(options));
  std::vector<std::filesystem::path> targets;
  for (const SnapshotPath& path : paths) {
    if (path.name != paths[0].name)
      return fail(Code::invalid, "snapshots that are taken together must have one name");
    if (move::has_an_overlay(path.image)) {
      return fail(Code::busy, "{} is being moved, and lacks what its guest now writes; try later",
                  path.image.string());
    }
    targets.push_back(path.image);
  }
  const Status created = create_snapshots(targets, paths[0].name);
  TRY(paths.size() == 1 ? about(paths[0], created) : created);
  say("Took {}.\n", fmt::join(options.arguments, ", "));
  return 0;
}

Result<int> remove(const Options& options) {
  ASSIGN(const std::vector<SnapshotPath> paths, parse_all(options));
  for (const SnapshotPath& path : paths) {
    if (!options.all && !options.recursive) {
      TRY(about(path, delete_snapshot(path)));
      say("Deleted {}@{}.\n", path.image.string(), path.name);
      continue;
    }
    ASSIGN(const uint64_t count,
           delete_snapshots(path.image, options.all ? std::nullopt : std::optional(path.name)));
    say("Deleted {} snapshot{} of {}.\n", count, count == 1 ? "" : "s", path.image.string());
  }
  return 0;
}

Result<int> roll_back(const std::string& argument) {
  ASSIGN(const SnapshotPath path, parse_snapshot_path(argument));
  TRY(file_at(path.image));
  TRY(about(path, roll_back_to(path)));
  say("Rolled {} back to {}.\n", path.image.string(), path.name);
  return 0;
}

std::shared_ptr<Options> add_targets(CLI::App& app, const std::string& help) {
  auto options = std::make_shared<Options>();
  // CLI11 reads "[a,b]" as two words for an option with extra arguments, so this one expects them
  // all.
  constexpr int any_number = CLI::detail::expected_max_vector_size;
  app.add_option("SNAPSHOT", options->arguments, help)
      ->required()
      ->expected(any_number, any_number)
      ->allow_extra_args(false)
      ->take_all();
  app.add_flag("-r,--recursive", options->recursive, "A directory stands for every file below it");
  return options;
}

Action define_create(CLI::App& app) {
  auto options = add_targets(app, "IMAGE@NAME. Several are one instant, and have one name");
  add_examples(app, {"atsfs snapshot create /srv/vms/web.raw@monday",
                     "atsfs snapshot create /srv/vms/db.raw@monday /srv/vms/db-log.raw@monday",
                     "atsfs snapshot create -r /srv/vms/db@monday"});
  return [options] { return create(*options); };
}

Action define_delete(CLI::App& app) {
  auto options = add_targets(app, "IMAGE@NAME");
  app.add_flag("--all", options->all, "Every snapshot. Give IMAGE with no @NAME");
  add_examples(app, {"atsfs snapshot delete /srv/vms/web.raw@monday",
                     "atsfs snapshot delete -r /srv/vms/db@monday",
                     "atsfs snapshot delete --all /srv/vms/web.raw"});
  return [options] { return remove(*options); };
}

Action define_rollback(CLI::App& app) {
  auto argument = std::make_shared<std::string>();
  app.add_option("SNAPSHOT", *argument, "IMAGE@NAME. What was written since is lost")->required();
  add_examples(app, {"atsfs snapshot rollback /srv/vms/web.raw@monday"});
  return [argument] { return roll_back(*argument); };
}

Action define(CLI::App& app) {
  std::map<std::string, Action> actions;
  for (const auto& [name, subcommand] : subcommands())
    actions[name] = subcommand.define(*app.add_subcommand(name, subcommand.summary)->footer(""));
  app.require_subcommand(1);
  add_examples(app, {"atsfs snapshot create /srv/vms/web.raw@monday",
                     "atsfs snapshot rollback /srv/vms/web.raw@monday",
                     "atsfs snapshot delete /srv/vms/web.raw@monday"});
  return [&app, actions] { return actions.at(app.get_subcommands().front()->get_name())(); };
}

const SnapshotCommand create_command("create", "Take a snapshot, even under a running guest",
                                     define_create);
const SnapshotCommand delete_command("delete", "Delete a snapshot", define_delete);
const SnapshotCommand rollback_command("rollback",
                                       "Return an image that is not in use to a snapshot",
                                       define_rollback);
const Command command("snapshot", "Take, list and delete snapshots, and roll back to them", define);

}  // namespace

SnapshotCommand::SnapshotCommand(std::string name, std::string summary,
                                 Action (*define)(CLI::App&)) {
  subcommands()[std::move(name)] = {std::move(summary), define};
}

}  // namespace atsfs::cli
