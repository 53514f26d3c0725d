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

Result<std::vector<Match>> all_backups(const Listing& listing, const std::string& at) {
  const bool is_a_name = at.starts_with(snapshot_prefix);
  ASSIGN(const int64_t moment,
         at.empty() || is_a_name ? Result<int64_t>(INT64_MAX) : parse_moment(at));
  std::vector<Match> all;
  for (const DiskRecord& record : listing.records) {
    // A disk's order is that of its record, whatever the hosts' clocks have said.
    int64_t rank = INT64_MIN;
    for (const Backup& backup : record.backups) {
      rank = std::max(rank + 1, backup.time);
      if (!record.is_of_an_origin() && (is_a_name ? backup.name == at : backup.time <= moment))
        all.push_back({&record, &backup, backup.file.path, rank});
    }
  }
  std::ranges::sort(all, {}, &Match::rank);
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
  const auto below = only(all, is_below);
  if (!file.empty() && below.back().path == path) return Matches{Matches::Kind::file, path, file};
  // A file that has left the directory is no longer in it, which only its later backups show.
  std::set<const DiskRecord*> disks;
  for (const Match& one : below) {
    if (one.path != path) disks.insert(one.record);
  }
  if (disks.empty())
    return fail(Code::not_found, "there is no such backup of {:?}; see `atsfs backup list`", name);
  return Matches{Matches::Kind::directory, path,
                 only(all, [&](const Match& one) { return disks.contains(one.record); })};
}

// A cut may have left the mark on only one of the disks.
std::vector<Match> only_whole(const std::vector<Match>& all) {
  std::set<std::string> names;
  std::set<const DiskRecord*> disks;
  for (const Match& one : all) {
    if (one.backup->is_whole) names.insert(one.backup->name);
  }
  for (const Match& one : all) {
    if (names.contains(one.backup->name)) disks.insert(one.record);
  }
  return only(all, [&](const Match& one) {
    return names.contains(one.backup->name) || !disks.contains(one.record);
  });
}

Result<std::vector<Match>> choose_for_a_vm(const std::vector<Match>& all) {
  for (auto newest = all.rbegin(); newest != all.rend(); ++newest) {
    const Backup& backup = *newest->backup;
    auto disks = only(all, [&](const Match& one) { return one.backup->name == backup.name; });
    if (disks.size() == backup.together.size()) return disks;
    if (backup.is_whole) break;
  }
  return fail(Code::not_found,
              "its backup lacks a disk; restore the others one by one, or choose with --at");
}

// A file and a directory may have had one name.
void drop_the_older_of_namesakes(std::map<std::string, Match>& by_path) {
  for (auto file = by_path.begin(); file != by_path.end();) {
    const auto first = by_path.lower_bound(file->first + '/'),
               end = by_path.lower_bound(file->first + char('/' + 1));
    const bool is_older = std::any_of(
        first, end, [&](const auto& one) { return one.second.rank > file->second.rank; });
    if (!is_older) by_path.erase(first, end);
    file = is_older ? by_path.erase(file) : std::next(file);
  }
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
    if (one.rank > place->second.rank) place->second = one;
  }
  drop_the_older_of_namesakes(by_path);
  std::vector<Match> chosen;
  chosen.reserve(by_path.size());
  for (const auto& [ignored, one] : by_path) chosen.push_back(one);
  if (chosen.empty()) return fail(Code::not_found, "it has no backup of that time");
  return chosen;
}

}  // namespace

Result<Matches> find_matches(const Listing& listing, const std::string& name,
                             const std::string& at) {
  ASSIGN(std::vector<Match> all, all_backups(listing, at));
  if (name.empty()) return Matches{Matches::Kind::directory, "", all};
  const auto disk = only(all, [&](const Match& one) { return one.record->disk == name; });
  if (!disk.empty()) return Matches{Matches::Kind::file, "", disk};
  const auto vm = only(all, [&](const Match& one) {
    return one.backup->vm.uuid == name || one.backup->vm.name == name;
  });
  if (!vm.empty()) return Matches{Matches::Kind::vm, "", vm};
  return match_path(std::move(all), name);
}

Status check_is_sound(const Match& match) {
  if (match.backup->is_sound()) return ok();
  return fail(Code::damaged, "the backup {} of {} is {}; `atsfs backup list` shows others for --at",
              match.backup->name, match.path, match.backup->is_missing ? "missing" : "damaged");
}

Result<std::vector<Match>> choose(const Matches& matches) {
  const std::vector<Match>& usable = matches.backups;
  if (matches.kind == Matches::Kind::file) return choose_by_path(usable, matches.path);
  if (matches.kind == Matches::Kind::directory)
    return choose_by_path(only_whole(usable), matches.path);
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
