// `atsfs backup list`, `restore` and `forget`. They need only the destination.
#include "cli/backup/restorer.h"
#include "cli/backup/subcommands.h"
#include "cli/backup/vms.h"
#include "cli/report.h"
#include "cli/sparse_copy.h"
#include "cli/staged_file.h"

namespace atsfs::cli::backup {
namespace {

struct Options : CommonOptions {
  std::string name;
  std::optional<std::string> at, as;
  bool force = false, ignore_backing_files = false;
};

Result<Listing> listing_of(Destination& destination) {
  ASSIGN(Listing listing, destination.list());
  for (const std::string& problem : listing.problems) say(stderr, "{}\n", printable(problem));
  return listing;
}

std::string state_of(const Backup& backup) {
  if (!backup.is_sound()) return backup.is_missing ? "missing" : "damaged";
  return backup.is_whole ? "good" : "partial";
}

OrderedJson json_of(const Match& match) {
  const Backup& backup = *match.backup;
  return {{"path", match.path},
          {"disk", match.record->disk},
          {"vm", text_or_null(backup.vm.name)},
          {"uuid", text_or_null(backup.vm.uuid)},
          {"name", backup.name},
          {"time", backup.time / (1s / 1ns)},
          {"size_bytes", backup.file.size},
          {"consistency", backup.consistency},
          {"state", state_of(backup)}};
}

Result<int> list(const Options& options) {
  ASSIGN(const Address address, options.address());
  Destination destination(address);
  ASSIGN(const Listing listing, listing_of(destination));
  ASSIGN(Matches matches, find_matches(listing, options.name, ""));
  std::ranges::sort(matches.backups, {},
                    [](const Match& one) { return std::tie(one.path, one.rank); });
  OrderedJson rows = OrderedJson::array();
  Table table{{"FILE", "VM", "TIME", "SIZE", "TAKEN", "STATE", "BACKUP", "DISK"}};
  for (const Match& match : matches.backups) {
    const Backup& backup = *match.backup;
    rows.push_back(json_of(match));
    table.push_back({match.path, backup.vm.name, local_time(wall_time(backup.time)),
                     format_size(backup.file.size), backup.consistency, state_of(backup),
                     backup.name, match.record->disk});
  }
  if (options.json) print_json({{"backups", rows}, {"problems", listing.problems}});
  if (!options.json) print_table(table);
  return listing.problems.empty() ? 0 : 1;
}

fs::path target_of(const Match& match, const Matches& matches, const Options& options) {
  if (!options.as) return match.path;
  std::error_code ignored;
  const fs::path as = fs::absolute(*options.as, ignored).lexically_normal();
  if (matches.kind == Matches::Kind::directory)
    return as / match.path.substr(matches.path.size() + 1);
  const bool is_a_directory =
      matches.kind == Matches::Kind::vm || !as.has_filename() || is_directory(as, ignored);
  return is_a_directory ? as / fs::path(match.path).filename() : as;
}

// Beside its first disk. Nothing is defined, since the VM may still exist on any host.
Result<fs::path> write_definition(const std::vector<const Restoration*>& disks, bool is_a_copy,
                                  Destination& destination) {
  const Match& first = disks.front()->match;
  ASSIGN(const DiskRecord record, destination.describe(first.record->disk));
  const Backup* const backup = record.find(first.backup->identity);
  if (!backup || backup->vm.xml.empty()) return fail(Code::not_found, "its definition is missing");
  std::string xml = backup->vm.xml, name = backup->vm.name;
  const bool is_adapted = is_a_copy && has_hook();
  if (is_adapted) {
    Renames renames;
    for (const Restoration* disk : disks)
      renames.emplace_back(disk->match.backup->file.path, disk->target);
    ASSIGN(xml, definition_of_a_copy(backup->vm, renames));
  }
  std::ranges::replace(name, '/', '_');
  fs::path path = disks.front()->target.parent_path() /
                  fmt::format("{}-{}{}.xml", name.substr(0, 100), backup->name,
                              is_a_copy && !is_adapted ? "-original" : "");
  ASSIGN(const auto file, StagedFile::create(path, 0600));
  TRY(write_all(file->descriptor(), {reinterpret_cast<const uint8_t*>(xml.data()), xml.size()}, 0,
                "write the definition"));
  TRY(file->commit(true, ok));
  return path;
}

// Of each VM all of whose disks are back.
std::vector<std::vector<const Restoration*>> vms_among(const std::vector<Restoration>& all,
                                                       const std::vector<Status>& outcomes) {
  std::map<std::pair<std::string, std::string>, std::vector<const Restoration*>> by_backup;
  for (size_t index = 0; index < all.size(); ++index) {
    const Backup& backup = *all[index].match.backup;
    if (outcomes[index] && !backup.vm.uuid.empty())
      by_backup[{backup.vm.uuid, backup.name}].push_back(&all[index]);
  }
  std::vector<std::vector<const Restoration*>> vms;
  for (auto& [key, disks] : by_backup) {
    std::ranges::sort(disks, {}, &Restoration::target);
    if (disks.size() == disks.front()->match.backup->together.size()) vms.push_back(disks);
  }
  return vms;
}

Result<int> restore(const Options& options) {
  if (options.name.empty() || options.as == "" || options.at == "")
    return fail(Code::invalid, "an argument is empty");
  ASSIGN(const Address address, options.address());
  std::vector<Destination> destinations;
  while (destinations.size() < options.workers()) destinations.emplace_back(address);
  ASSIGN(const Listing listing, listing_of(destinations[0]));
  ASSIGN(const Matches matches, find_matches(listing, options.name, options.at.value_or("")));
  ASSIGN(const std::vector<Match> chosen, choose(matches));
  std::vector<Restoration> all;
  all.reserve(chosen.size());
  std::vector<Match> lost;
  for (const Match& match : chosen) {
    // One that is asked for by its name is tried, since its verification may have been wrong.
    const bool is_sound =
        check_is_sound(match) || (options.at == match.backup->name && !match.backup->is_missing);
    if (!is_sound && matches.kind != Matches::Kind::directory) TRY(check_is_sound(match));
    if (is_sound) all.push_back({match, target_of(match, matches, options)});
    if (!is_sound) lost.push_back(match);
  }
  const RestoreRules rules{options.force, !options.as, options.ignore_backing_files,
                           matches.kind == Matches::Kind::directory};
  add_backing_files(all, listing);
  TRY(check_restorations(all, rules));
  Meter meter(options.progress);
  const std::vector<Status> outcomes = restore_all(all, rules, destinations, meter);
  meter.end_line();

  OrderedJson restored = OrderedJson::array(), failed = restored, definitions = restored;
  auto note_failure = [&](const std::string& path, const Error& error) {
    failed.push_back({{"path", path}, {"problem", error.message}});
    meter.complain(path + " failed: " + error.message);
  };
  for (const Match& match : lost) note_failure(match.path, check_is_sound(match).error());
  for (size_t index = 0; index < all.size(); ++index) {
    const auto& [match, target, is_done, readiness] = all[index];
    if (!outcomes[index]) {
      note_failure(target, outcomes[index].error());
      continue;
    }
    restored.push_back(json_of(match));
    restored.back()["target"] = target.string();
    if (!options.json)
      say("Restored {} as of {}.\n", printable(target), local_time(wall_time(match.backup->time)));
  }
  for (const auto& disks : matches.kind == Matches::Kind::file
                               ? decltype(vms_among(all, outcomes))()
                               : vms_among(all, outcomes)) {
    const VmFacts& vm = disks.front()->match.backup->vm;
    const Result<fs::path> path = write_definition(disks, options.as.has_value(), destinations[0]);
    if (!path) note_failure(vm.name, path.error());
    if (path) definitions.push_back(path->string());
    if (path && !options.json)
      say("The definition of {} is in {}, for `virsh define`.\n", printable(vm.name),
          printable(*path));
    for (const std::string& disk : vm.left_out)
      meter.complain(fmt::format("{}: its disk {} is not in its backup", vm.name, disk));
  }
  if (options.json)
    print_json({{"restored", restored}, {"definitions", definitions}, {"failed", failed}});
  // A record that cannot be read may be of a file in that directory.
  const bool may_lack_some = matches.kind == Matches::Kind::directory && !listing.problems.empty();
  return failed.empty() && !may_lack_some ? 0 : 1;
}

// An origin goes once the last disk that began as it has gone.
Status forget_origins(Destination& destination, Listing listing, const std::string& forgotten) {
  for (std::string disk = forgotten; listing.problems.empty();) {
    const auto gone = std::ranges::find(listing.records, disk, &DiskRecord::disk);
    if (gone == listing.records.end() || gone->origin.identity == 0) break;
    const OriginFacts origin = gone->origin;
    listing.records.erase(gone);
    if (std::ranges::any_of(listing.records, [&](const DiskRecord& other) {
          return other.origin.identity == origin.identity;
        }))
      break;
    disk = origin.disk();
    TRY(destination.forget(disk));
  }
  return ok();
}

Result<int> forget(const Options& options) {
  ASSIGN(const Address address, options.address());
  Destination destination(address);
  ASSIGN(const Listing listing, destination.list());
  const std::string advice = fmt::format("forget {}`", options.name);
  const bool is_known = std::ranges::count(listing.records, options.name, &DiskRecord::disk) > 0 ||
                        std::ranges::any_of(listing.problems, [&](const std::string& one) {
                          return one.contains(advice);
                        });
  if (!is_known) {
    return fail(Code::not_found,
                "there is no disk {:?}; give what `atsfs backup list` shows as DISK", options.name);
  }
  TRY(destination.forget(options.name));
  TRY(forget_origins(destination, listing, options.name));
  if (options.json) print_json({{"forgotten", options.name}});
  if (!options.json) say("Deleted all backups of {}.\n", options.name);
  return 0;
}

constexpr const char* name_help =
    "A VM's name or UUID, the path of a file or a directory, or a DISK";

}  // namespace

Action define_list(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("NAME", options->name, name_help);
  add_destination_options(app, "--from", *options);
  add_examples(app, {"atsfs backup list --from /backup", "atsfs backup list web --from /backup"});
  return [options] { return list(*options); };
}

Action define_restore(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("NAME", options->name, name_help)->required();
  add_destination_options(app, "--from", *options);
  app.add_option("--at", options->at,
                 "The last backup up to a time, a day, 'yesterday' or an age like 3d; or a BACKUP "
                 "of the list. By default the newest")
      ->type_name("WHEN");
  app.add_option("--as", options->as, "Another path for a file, or a directory for more than one")
      ->type_name("PATH");
  app.add_flag("--force", options->force, "Overwrite what exists. What was written since is lost");
  app.add_flag("--ignore-backing-files", options->ignore_backing_files,
               "Restore a qcow2 overlay although its backing file has changed or gone");
  add_work_options(app, *options);
  add_examples(app, {"atsfs backup restore web --from /backup --force",
                     "atsfs backup restore web --from /backup --at yesterday --as /srv/vms/drill",
                     "atsfs backup restore /srv/vms/acme --from site2:/srv/dr"});
  return [options] { return restore(*options); };
}

Action define_forget(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("DISK", options->name, "Its identity, from `atsfs backup list`")->required();
  add_destination_options(app, "--from", *options);
  add_examples(app, {"atsfs backup forget 5f0c9a1e7b3d2468-100000007 --from /backup"});
  return [options] { return forget(*options); };
}

}  // namespace atsfs::cli::backup
