#include "cli/backup/jobs.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <regex>

namespace atsfs::cli::backup {
namespace {

constexpr Duration gap_between_attempts = 30min;
constexpr size_t longest_problem = 100;  // an attribute has little room

std::string xattr_of(const Job& job) { return "trusted.atsfs.backup." + job.id; }

std::tm local_calendar(int64_t time) { return fmt::localtime(time_t(time / (1s / 1ns))); }

int64_t last_occurrence(int minute_of_day, int64_t now) {
  for (int days_ago = 0;; ++days_ago) {
    std::tm then = local_calendar(now);
    then.tm_mday -= days_ago;
    then.tm_hour = minute_of_day / 60;
    then.tm_min = minute_of_day % 60;
    then.tm_sec = 0;
    then.tm_isdst = -1;
    if (const int64_t time = mktime(&then) * (1s / 1ns); time <= now) return time;
  }
}

Result<uint64_t> inode_of(int file) {
  struct stat status{};
  if (fstat(file, &status) == 0) return status.st_ino;
  return fail_with_errno(errno == ESTALE ? Code::stale : Code::io, "cannot stat a file");
}

// The inode's number shows that the attribute has not been copied from another file.
Progress progress_in(const std::string& text, uint64_t inode) {
  using Fields = std::tuple<uint64_t, uint64_t, int64_t, std::string, uint64_t, std::string>;
  const Result<Fields> fields = convert<Fields>(from_text(text).value_or(Json()));
  if (!fields || std::get<0>(*fields) != inode) return {};
  const auto& [ignored, done_in, taken, kind, failed_in, reason] = *fields;
  return {done_in, taken, kind, failed_in, reason};
}

}  // namespace

Result<int> parse_time_of_day(const std::string& text) {
  std::smatch parts;
  if (std::regex_match(text, parts, std::regex("([01]?[0-9]|2[0-3]):([0-5][0-9])")))
    return std::stoi(parts[1]) * 60 + std::stoi(parts[2]);
  return fail(Code::invalid, "{:?} is no time of day; write it like 01:30", text);
}

void Job::begin_round() {
  const int64_t now = time_now();
  const int64_t hour = (now / (1s / 1ns) + local_calendar(now).tm_gmtoff) / (1h / 1s);
  round = {.number = round.number + 1, .attempt = round.attempt + 1, .began = now, .hour = hour};
}

bool Job::begin_what_is_due() {
  const Result<int> minute = parse_time_of_day(daily);
  if (!minute) return false;
  const int64_t now = time_now();
  // A clock that was far ahead must not stop the backups.
  if (round.began < last_occurrence(*minute, now) || round.began > now + 24h / 1ns) {
    begin_round();
    return true;
  }
  if (!has_ended() || failures.empty() || now < ended + gap_between_attempts / 1ns) return false;
  ++round.attempt;
  return true;
}

std::string Job::snapshot_prefix() const {
  return fmt::format("{}{}-", backup::snapshot_prefix, destination.substr(0, 8));
}

Result<Progress> Progress::read(int file, const Job& job) {
  ASSIGN(const auto text, read_xattr(file, xattr_of(job)));
  ASSIGN(const uint64_t inode, inode_of(file));
  return progress_in(text.value_or(""), inode);
}

Result<std::vector<Progress>> Progress::read_each(const SourceVolume& volume,
                                                  const std::vector<FileId>& files,
                                                  const Job& job) {
  ASSIGN(const std::vector<std::string> texts, volume.xattr_of_each(files, xattr_of(job)));
  std::vector<Progress> all(files.size());
  for (size_t index = 0; index < files.size(); ++index)
    all[index] = progress_in(texts[index], files[index].inode_number());
  return all;
}

Status Progress::write(int file, const Job& job) const {
  ASSIGN(const uint64_t inode, inode_of(file));
  auto with = [&](const std::string& reason) {
    return to_text(Json::array({inode, round, time, consistency, failed_attempt, reason}));
  };
  const size_t cut = problem.size() - std::min(problem.size(), longest_problem);
  if (write_xattr(file, xattr_of(job), with((cut > 0 ? "..." : "") + problem.substr(cut))))
    return ok();
  return write_xattr(file, xattr_of(job), with(problem.empty() ? "" : "failed"));
}

void Progress::erase(int file, const Job& job) { fremovexattr(file, xattr_of(job).c_str()); }

JobBoard::JobBoard(FileDescriptor directory)
    : directory_(std::move(directory)),
      path_(fmt::format("/proc/self/fd/{}", directory_.number())) {}

// Whoever could write a job could run anything as root.
Result<std::shared_ptr<const JobBoard>> JobBoard::of(const SourceVolume& volume, bool may_create) {
  if (geteuid() != 0) return fail(Code::denied, "the backups of a volume are root's alone");
  const fs::path path = volume.path_of("/.backups");
  if (may_create) TRY(make_directory(path));
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat status{};
  if (!directory || fstat(directory.number(), &status) != 0)
    return fail_with_errno(errno == ENOENT ? Code::not_found : Code::io, "{}", path.string());
  if (status.st_uid != 0 || (status.st_mode & 077) != 0)
    return fail(Code::denied, "{} must be root's, with mode 0700", path.string());
  auto board = std::make_shared<const JobBoard>(std::move(directory));
  for (const char* part : {"jobs", "claims", "hosts"}) {
    if (may_create) TRY(make_directory(board->path_ / part));
  }
  return board;
}

Result<std::vector<Job>> JobBoard::jobs() const {
  ASSIGN(const std::vector<std::string> names, names_in(path_ / "jobs"));
  std::vector<Job> all;
  for (const fs::path name : names) {
    if (name.extension() != ".json") continue;
    const Result<Job> one = job(name.stem());
    if (failed_with(one, Code::not_found)) continue;
    ASSIGN(all.emplace_back(), one);
  }
  return all;
}

Result<Job> JobBoard::job(const std::string& id) const {
  const Result<Job> found = read_document_as<Job>(path_ / "jobs" / (id + ".json"));
  if (failed_with(found, Code::not_found)) return fail(Code::not_found, "the job has been stopped");
  if (!failed_with(found, Code::damaged)) return found;
  return fail(Code::damaged, ".backups/jobs/{}.json is damaged; remove it, and run that job again",
              id);
}

Result<Claim> JobBoard::claim_jobs() const { return Claim::wait_for(path_ / "claims" / "jobs"); }

Status JobBoard::save(const Job& job) const {
  return write_document(path_ / "jobs" / (job.id + ".json"), job);
}

Status JobBoard::remove(const Job& job) const {
  ASSIGN(const std::vector<std::string> names, names_in(path_ / "hosts"));
  for (const std::string& name : names) {
    if (name.starts_with(job.id)) unlink((path_ / "hosts" / name).c_str());
  }
  if (unlink((path_ / "jobs" / (job.id + ".json")).c_str()) == 0) return ok();
  return fail_with_errno(Code::io, "cannot remove the job");
}

Result<std::optional<Claim>> JobBoard::claim_disk(const Job& job, const std::string& disk) const {
  return claim(job.destination + "-" + disk);
}

Result<std::optional<Claim>> JobBoard::claim(const std::string& name) const {
  return Claim::try_to_take(spread(path_ / "claims", name));
}

Result<FileDescriptor> JobBoard::take_part(const Job& job, const std::string& host) const {
  return show_presence(path_ / "hosts" / (job.id + "-" + host));
}

bool JobBoard::takes_part(const Job& job, const std::string& host) const {
  return is_present(path_ / "hosts" / (job.id + "-" + host));
}

bool JobBoard::has_anyone_at_work(const Job& job) const {
  const auto names = names_in(path_ / "hosts").value_or(std::vector<std::string>());
  return std::ranges::any_of(names, [&](const std::string& name) {
    return name.starts_with(job.id) && is_present(path_ / "hosts" / name);
  });
}

}  // namespace atsfs::cli::backup
