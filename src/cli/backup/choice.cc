#include "cli/backup/choice.h"

#include <fmt/chrono.h>

#include "cli/backup/subcommands.h"

namespace atsfs::cli::backup {
namespace {

// The end of what it names, so a day stands for all of it.
Result<int64_t> parse_moment(std::string text) {
  const int64_t now = time_now();
  if (const Result<Duration> age = parse_age(text); age && std::isalpha(text.back()) != 0)
    return now - age->count();
  if (text == "today" || text == "yesterday") {
    std::tm day = fmt::localtime(time_t(now / (1s / 1ns)));
    day.tm_mday -= text == "today" ? 0 : 1;
    text = fmt::format("{:%F}", fmt::gmtime(timegm(&day)));
  }
  for (const char* format :
       {"%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S", "%Y-%m-%d %H:%M", "%Y-%m-%dT%H:%M", "%Y-%m-%d"}) {
    std::tm moment{.tm_sec = 59, .tm_min = 59, .tm_hour = 23, .tm_isdst = -1};
    const char* const end = strptime(text.c_str(), format, &moment);
    const int day = moment.tm_mday;
    if (!end || *end != '\0') continue;
    const time_t seconds = mktime(&moment);
    if (moment.tm_mday == day && seconds >= 0 && seconds < INT64_MAX / (1s / 1ns) - 1)
      return (seconds + 1) * (1s / 1ns) - 1;
  }
  return fail(Code::invalid,
              "--at takes a time like '2027-01-09 23:00', a day, 'yesterday', an age like 3d, or "
              "a backup's name, and not {:?}",
              text);
}

std::vector<Match> all_backups(const Listing& listing) {
  std::vector<Match> all;
  for (const DiskRecord& record : listing.records) {
    if (record.is_of_an_origin()) continue;
    for (const Backup& backup : record.backups) all.push_back({&record, &backup, backup.file.path});
  }
  std::ranges::sort(all, {}, [](const Match& one) { return one.backup->time; });
  return all;
}

std::vector<Match> only(std::vector<Match> all,
                        const std::function<bool(const Match&)>& is_wanted) {
  std::erase_if(all, std::not_fn(is_wanted));
  return all;
}

// The volume that is mounted there now is the one that is meant, if it has such backups.
Result<Matches> match_path(std::vector<Match> all, const std::string& name) {
  std::error_code ignored;
  std::string path = fs::weakly_canonical(fs::absolute(name, ignored), ignored);
  if (path.ends_with('/')) path.pop_back();
  auto is_below = [&](const Match& one) { return is_within(one.path, path); };
  if (const fs::path nearest = nearest_that_exists(path); find_mount(nearest)) {
    if (const auto volume = SourceVolume::holding(nearest)) {
      auto own = only(all, [&](const Match& one) { return one.backup->volume == (*volume)->id; });
      for (Match& one : own) one.path = (*volume)->path_of(one.backup->file.place);
      if (std::ranges::any_of(own, is_below)) all = std::move(own);
    }
  }
  const auto file = only(all, [&](const Match& one) { return one.path == path; });
  if (!file.empty()) return Matches{Matches::Kind::file, path, file};
  // A file that has left the directory is no longer in it, which only its later backups show.
  std::set<const DiskRecord*> disks;
  for (const Match& one : only(all, is_below)) disks.insert(one.record);
  if (disks.empty())
    return fail(Code::not_found, "there is no backup of {:?}; see `atsfs backup list`", name);
  return Matches{Matches::Kind::directory, path,
                 only(all, [&](const Match& one) { return disks.contains(one.record); })};
}

Result<std::vector<Match>> choose_for_a_vm(const std::vector<Match>& usable) {
  for (auto newest = usable.rbegin(); newest != usable.rend(); ++newest) {
    const Backup& backup = *newest->backup;
    auto disks = only(usable, [&](const Match& one) { return one.backup->name == backup.name; });
    if (disks.size() == backup.together.size()) return disks;
  }
  return fail(Code::not_found, "no backup of that time has all its disks; restore them one by one");
}

Result<std::vector<Match>> choose_by_path(const std::vector<Match>& usable,
                                          const std::string& path) {
  std::map<const DiskRecord*, Match> by_disk;
  for (const Match& one : usable) by_disk.insert_or_assign(one.record, one);
  std::map<std::string, Match> by_path;
  for (const auto& [record, one] : by_disk) {
    if (!path.empty() && !is_within(one.path, path)) continue;
    const auto [place, is_new] = by_path.try_emplace(one.path, one);
    if (place->second.backup->volume != one.backup->volume) {
      return fail(Code::invalid, "two volumes have had a {}; name the disk {} or {}", one.path,
                  place->second.record->disk, record->disk);
    }
    if (one.backup->time > place->second.backup->time) place->second = one;
  }
  std::vector<Match> chosen;
  chosen.reserve(by_path.size());
  for (const auto& [ignored, one] : by_path) chosen.push_back(one);
  if (chosen.empty()) return fail(Code::not_found, "it has no good backup of that time");
  return chosen;
}

}  // namespace

Result<Matches> find_matches(const Listing& listing, const std::string& name) {
  std::vector<Match> all = all_backups(listing);
  if (name.empty()) return Matches{Matches::Kind::directory, "", all};
  const auto disk = only(all, [&](const Match& one) { return one.record->disk == name; });
  if (!disk.empty()) return Matches{Matches::Kind::file, "", disk};
  const auto vm = only(all, [&](const Match& one) {
    return one.backup->vm.uuid == name || one.backup->vm.name == name;
  });
  if (!vm.empty()) return Matches{Matches::Kind::vm, "", vm};
  return match_path(std::move(all), name);
}

Result<std::vector<Match>> choose(const Matches& matches, const std::string& at) {
  const bool is_a_name = at.starts_with(snapshot_prefix);
  ASSIGN(const int64_t moment,
         at.empty() || is_a_name ? Result<int64_t>(INT64_MAX) : parse_moment(at));
  const auto usable = only(matches.backups, [&](const Match& one) {
    const Backup& backup = *one.backup;
    if (is_a_name) return backup.name == at && !backup.is_missing;
    return backup.time <= moment && backup.is_sound() &&
           (backup.is_whole || matches.kind != Matches::Kind::directory);
  });
  if (usable.empty())
    return fail(Code::not_found, "it has no good backup of that time; see `atsfs backup list`");
  if (matches.kind != Matches::Kind::vm) return choose_by_path(usable, matches.path);
  for (const Match& one : usable) {
    const VmFacts &vm = one.backup->vm, &newest = usable.back().backup->vm;
    if (vm.uuid == newest.uuid) continue;
    return fail(Code::invalid,
                "several VMs have had that name; give the UUID. The last had {}, and another {}",
                newest.uuid, vm.uuid);
  }
  return choose_for_a_vm(usable);
}

}  // namespace atsfs::cli::backup
