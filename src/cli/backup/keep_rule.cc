#include "cli/backup/keep_rule.h"

#include <algorithm>
#include <charconv>

namespace atsfs::cli::backup {
namespace {

constexpr char each_backup = 'n';

int64_t period_of(const Backup& backup, char unit) {
  constexpr int64_t days_since_a_monday = 3;  // on the first of 1970
  const int64_t day = backup.hour / 24;
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day))};
  switch (unit) {
    case 'h':
      return backup.hour;
    case 'd':
      return day;
    case 'w':
      return (day + days_since_a_monday) / 7;
    case 'm':
      return int64_t(int(date.year())) * 12 + unsigned(date.month());
    case 'y':
      return int(date.year());
    default:
      return int64_t(backup.identity);
  }
}

}  // namespace

Result<KeepRule> KeepRule::parse(std::string_view text) {
  KeepRule rule;
  if (text == "all") return rule;
  for (size_t begin = 0; begin <= text.size();) {
    const size_t end = std::min(text.find(',', begin), text.size());
    std::string_view term = text.substr(begin, end - begin);
    while (term.starts_with(' ')) term.remove_prefix(1);
    uint32_t count = 0;
    const std::string_view unit(std::from_chars(term.begin(), term.end(), count).ptr, term.end());
    const bool is_a_unit = unit.size() == 1 && std::string_view("hdwmy").contains(unit);
    if (count == 0 || !(unit.empty() || is_a_unit) ||
        !rule.counts_.emplace(unit.empty() ? each_backup : unit[0], count).second) {
      return fail(Code::invalid,
                  "{:?} is no rule for --keep. Write counts above 0 of hours, days, weeks, months "
                  "and years, as in 7d,4w,6m; or a number of backups; or \"all\"",
                  text);
    }
    begin = end + 1;
  }
  return rule;
}

std::optional<size_t> KeepRule::most_kept() const {
  if (counts_.empty()) return std::nullopt;
  size_t sum = 0;
  for (const auto& [unit, count] : counts_) sum += count;
  return sum;
}

void KeepRule::choose_among(const std::vector<const Backup*>& newest_first, std::string_view job,
                            std::set<uint64_t>& kept) const {
  for (const auto& [unit, count] : counts_) {
    std::map<int64_t, const Backup*> chosen;  // by period
    for (const Backup* backup : newest_first) {
      const int64_t period = period_of(*backup, unit);
      if (chosen.size() == count && !chosen.contains(period)) continue;
      const Backup*& choice = chosen[period];
      if (!choice || (choice->job != job && backup->job == job)) choice = backup;
    }
    for (const auto& [period, backup] : chosen) kept.insert(backup->identity);
  }
}

// A bad one takes no good one's place. One that lacks a fellow disk stays until a whole one has
// followed. One that is damaged stays as long as if it were not, since much of it may be saved.
std::set<uint64_t> KeepRule::choose(std::span<const Backup> backups, std::string_view job) const {
  std::set<uint64_t> kept;
  std::vector<const Backup*> good, whole, since;
  for (auto backup = backups.rbegin(); backup != backups.rend(); ++backup) {
    if (counts_.empty()) kept.insert(backup->identity);
    if (backup->is_whole && backup->is_sound()) good.push_back(&*backup);
    if (backup->is_whole) whole.push_back(&*backup);
    if (whole.empty()) since.push_back(&*backup);
  }
  for (const auto& class_of_backups : {good, whole, since})
    choose_among(class_of_backups, job, kept);
  return kept;
}

Result<bool> drop_expired(DiskRecord& record, const Rules& rules) {
  if (rules.empty()) return false;
  std::set<uint64_t> kept;
  for (const auto& [job, text] : rules) {
    ASSIGN(const KeepRule rule, KeepRule::parse(text.empty() ? "all" : text));
    std::vector<Backup> its = record.backups;
    std::erase_if(its,
                  [&](const Backup& one) { return one.job != job && rules.contains(one.job); });
    kept.merge(rule.choose(its, job));
    // Another's backup takes the place of none of its own, since it may not outlast that.
    std::erase_if(its, [&](const Backup& one) { return one.job != job; });
    kept.merge(rule.choose(its, job));
  }
  std::map<std::string, const Backup*> former;  // the last of each job that no longer has the disk
  for (const Backup& one : record.backups) {
    if (!rules.contains(one.job)) former[one.job] = &one;
  }
  for (const auto& [job, last] : former) {
    ASSIGN(const KeepRule rule, KeepRule::parse(last->keep.empty() ? "all" : last->keep));
    // One that keeps all would never run out, so it ends with that job's last backup.
    std::span<const Backup> series = record.backups;
    if (!rule.most_kept()) series = {series.data(), last + 1};
    // What others took while it still had the disk takes the place of none of its own.
    std::vector<Backup> its;
    for (const Backup& one : series) {
      if (one.job == job || &one > last) its.push_back(one);
    }
    std::set<uint64_t> chosen = rule.choose(its, job);
    auto is_its_own = [&](uint64_t identity) { return record.find(identity)->job == last->job; };
    if (std::ranges::none_of(chosen, is_its_own)) continue;
    kept.merge(chosen);
    kept.merge(rule.choose(series, job));
  }
  return std::erase_if(record.backups,
                       [&](const Backup& one) { return !kept.contains(one.identity); }) > 0;
}

}  // namespace atsfs::cli::backup
