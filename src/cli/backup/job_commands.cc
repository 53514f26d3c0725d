// `atsfs backup run`, `join` and `stop`.
#include <toml++/toml.h>

#include <future>

#include "cli/backup/keep_rule.h"
#include "cli/backup/round.h"
#include "cli/backup/subcommands.h"
#include "cli/backup/vms.h"
#include "cli/report.h"
#include "cli/snapshot_calls.h"

namespace atsfs::cli::backup {
namespace {

// An image has room for 52 snapshots with our names, and a backup needs a few more for a while.
constexpr size_t most_kept_on_a_volume = 48;
constexpr Duration gap_between_looks = 30s;

struct Options : CommonOptions {
  std::string directory;
  std::optional<std::string> keep, daily;
  bool full = false;
};

// For its metrics. One that serves none has no such command.
void tell_daemon(const SourceVolume& volume, const std::vector<Job>& jobs) {
  Json watched = Json::array();
  for (const Job& job : jobs) {
    if (job.daily.empty()) continue;
    auto seconds = [&](int64_t time) { return (time == 0 ? job.created : time) / (1s / 1ns); };
    Json failed = Json::array();
    for (const Failure& one : job.failures) {
      if (failed.size() < 100) failed.push_back({one.path, seconds(one.last_good)});
    }
    watched.push_back({{"directory", volume.path_of(job.place).string()},
                       {"destination", job.address.text()},
                       {"good_since", seconds(job.good_since)},
                       {"failures", job.failures.size()},
                       {"failed", failed}});
  }
  std::ignore =
      call_daemon(volume.mountpoint, {{"command", "backup-report"}, {"jobs", watched}}, 10s);
}

int print(const RoundReport& report, uint64_t bytes, bool as_json) {
  if (as_json) {
    OrderedJson failures = OrderedJson::array();
    for (const Failure& one : report.failures)
      failures.push_back({{"path", one.path}, {"problem", one.problem}});
    print_json({{"done", report.done},
                {"frozen", report.frozen},
                {"unfrozen", report.unfrozen},
                {"done_here", report.done_here},
                {"sent_bytes", bytes},
                {"failed", failures},
                {"warnings", report.warnings}});
  } else {
    say("{} backed up: {} frozen, {} in use without a freeze. {} failed. This host did {}, and "
        "sent {}.\n",
        counted(report.done, "file", "files"), report.frozen, report.unfrozen,
        report.failures.size(), report.done_here, format_size(bytes));
  }
  return report.failures.empty() ? 0 : 1;
}

Status check_options(const Options& options, const SourceVolume& volume, const Address& address) {
  if (options.keep) TRY(KeepRule::parse(*options.keep));
  if (options.daily && options.daily != "off") TRY(parse_time_of_day(*options.daily));
  if (!address.host.empty()) return ok();
  const fs::path nearest = nearest_that_exists(address.directory);
  if (!find_mount(nearest)) return ok();
  ASSIGN(const auto other, SourceVolume::holding(nearest));
  if (other->id != volume.id) return ok();
  return fail(Code::invalid, "{} is on the same volume, and would be lost with it", address.text());
}

// The same destination may have got another address.
Result<Job> find_or_make_job(const std::vector<Job>& jobs, uint64_t directory, Address address,
                             const std::string& keep) {
  const auto known = std::ranges::find_if(jobs, [&](const Job& job) {
    return job.directory == directory && job.address.text() == address.text();
  });
  const bool is_known = known != jobs.end();
  if (is_known && address.ssh.empty()) address.ssh = known->address.ssh;
  Destination destination(address, is_known ? known->destination : "");
  if (const Status connected = destination.connect(!is_known); !connected) {
    const Code code = connected.error().code;
    if (!is_known || (code != Code::not_found && code != Code::stale)) TRY(connected);
    return fail(code, "{} To begin anew there, run `atsfs backup stop` first",
                connected.error().message);
  }
  const auto same = std::ranges::find_if(jobs, [&](const Job& job) {
    return job.directory == directory && job.destination == destination.id();
  });
  Job job = same != jobs.end() ? *same
                               : Job{.id = in_hex(random_number()).substr(8),
                                     .directory = directory,
                                     .destination = destination.id(),
                                     .parallel = default_parallel,
                                     .created = time_now()};
  job.address = address;
  if (!keep.empty()) job.keep = keep;
  if (destination.is_on_a_volume() && !keep.empty() &&
      KeepRule::parse(keep)->most_kept() > most_kept_on_a_volume)
    return fail(Code::invalid, "a volume keeps at most {} backups of a disk",
                most_kept_on_a_volume);
  return job;
}

Result<int> run(const Options& options) {
  ASSIGN(const uint64_t directory, directory_at(options.directory));
  ASSIGN(const auto volume, SourceVolume::holding(options.directory));
  ASSIGN(const Address address, options.address());
  TRY(check_options(options, *volume, address));
  ASSIGN(const auto board, JobBoard::of(*volume, true));
  Job job;
  FileDescriptor presence;
  {
    ASSIGN(const Claim held, board->claim_jobs());
    ASSIGN(const std::vector<Job> jobs, board->jobs());
    ASSIGN(job, find_or_make_job(jobs, directory, address, options.keep.value_or("")));
    job.place = volume->place_of(options.directory);
    if (options.daily) job.daily = options.daily == "off" ? "" : *options.daily;
    if (options.parallel != 0) job.parallel = options.parallel;
    job.begin_round();
    job.round.sends_all = options.full;
    ASSIGN(presence, board->take_part(job, volume->host));
    TRY(board->save(job));
  }
  Meter meter(options.progress);
  ASSIGN(const RoundReport report, work_on_round(volume, *board, job, meter));
  meter.end_line();
  if (const auto jobs = board->jobs()) tell_daemon(*volume, *jobs);
  return print(report, meter.bytes(), options.json);
}

Result<fs::path> mountpoint_in(const std::string& argument) {
  std::error_code ignored;
  if (!fs::is_regular_file(argument, ignored)) return argument;
  try {
    if (const auto found = toml::parse_file(argument)["mountpoint"].value<std::string>())
      return *found;
  } catch (const toml::parse_error& error) {
    return fail(Code::invalid, "{}: {}", argument, error.what());
  }
  return fail(Code::invalid, "{} names no mountpoint", argument);
}

// A round that was begun by hand, with no schedule, ends with its command.
Result<std::vector<Job>> jobs_with_work(const SourceVolume& volume, const JobBoard& board) {
  ASSIGN(std::vector<Job> jobs, board.jobs());
  tell_daemon(volume, jobs);
  for (Job& job : jobs) {
    if (!Job(job).begin_what_is_due()) continue;
    ASSIGN(const Claim held, board.claim_jobs());
    ASSIGN(job, board.job(job.id));
    if (job.begin_what_is_due()) TRY(board.save(job));
  }
  std::erase_if(jobs, [&](const Job& job) {
    return job.has_ended() || (job.daily.empty() && !board.has_anyone_at_work(job));
  });
  return jobs;
}

int serve_job(const std::shared_ptr<const SourceVolume>& volume, const JobBoard& board,
              const Job& job, const Options& options) {
  Meter meter(options.progress);
  const Result<RoundReport> report = work_on_round(volume, board, job, meter);
  meter.end_line();
  if (report) return print(*report, meter.bytes(), options.json);
  meter.complain("atsfs backup: " + report.error().message);
  return 1;
}

// The timer does not fire while this runs, so it keeps looking while any job has work.
Result<int> join(const Options& options) {
  ASSIGN(const fs::path mountpoint, mountpoint_in(options.directory));
  ASSIGN(const auto volume, SourceVolume::holding(mountpoint));
  std::map<std::string, std::future<int>> working;
  std::set<std::pair<std::string, uint64_t>> served;
  int code = 0;
  do {
    if (const Status announced = announce_this_host(*volume); !announced) {
      say(stderr, "atsfs backup: {}\n", announced.error().message);
      code = 1;
    }
    const auto board = JobBoard::of(*volume, false);
    if (failed_with(board, Code::not_found)) break;
    TRY(board);
    ASSIGN(const std::vector<Job> jobs, jobs_with_work(*volume, **board));
    for (const Job& job : jobs) {
      if (working.contains(job.id) || !served.emplace(job.id, job.round.attempt).second) continue;
      working[job.id] = std::async(std::launch::async, [&, job, kept = *board] {
        return serve_job(volume, *kept, job, options);
      });
    }
    const auto deadline = std::chrono::steady_clock::now() + gap_between_looks;
    for (auto& [id, outcome] : working) {
      if (outcome.wait_until(deadline) == std::future_status::ready) code |= outcome.get();
    }
    std::erase_if(working, [](const auto& one) { return !one.second.valid(); });
    if (const auto now = (*board)->jobs(); now && !jobs.empty()) tell_daemon(*volume, *now);
  } while (!working.empty());
  return code;
}

Status release(const SourceFile& file, const Job& job, std::atomic<uint64_t>& deleted) {
  ASSIGN(const FileDescriptor opened, file.open());
  Progress::erase(opened.number(), job);
  ASSIGN(const auto snapshots, file.snapshots());
  for (const ListedSnapshot& snapshot : snapshots) {
    if (!snapshot.name.starts_with(job.snapshot_prefix())) continue;
    TRY(delete_snapshot({snapshot.image, snapshot.name}));
    ++deleted;
  }
  return ok();
}

// The job goes last, so that a command that is cut off can be run again.
Result<int> stop(const Options& options) {
  ASSIGN(const auto volume, SourceVolume::holding(nearest_that_exists(options.directory)));
  ASSIGN(const Address address, options.address());
  const std::string place = volume->place_of(options.directory);
  const Result<uint64_t> directory = directory_at(options.directory);
  ASSIGN(const auto board, JobBoard::of(*volume, false));
  ASSIGN(const Claim held, board->claim_jobs());
  ASSIGN(std::vector<Job> jobs, board->jobs());
  const auto job = std::ranges::find_if(jobs, [&](const Job& one) {
    return (directory == one.directory || one.place == place) &&
           one.address.text() == address.text();
  });
  if (job == jobs.end())
    return fail(Code::not_found, "there is no such job; `atsfs backup status` lists them");
  job->daily.clear();
  TRY(board->save(*job));
  if (board->has_anyone_at_work(*job))
    return fail(Code::busy,
                "its schedule has ended, but a round is under way; run this again later");

  // A VM's disks may lie outside the directory, and another job may need the same snapshots.
  ASSIGN(const auto survey, Survey::of(volume));
  std::vector<const SourceFile*> files = survey->within("");
  std::erase_if(files, [&](const SourceFile* file) {
    return std::ranges::any_of(jobs, [&](const Job& other) {
      return other.id != job->id && other.destination == job->destination &&
             is_within(file->place, other.place);
    });
  });
  Meter meter(options.progress);
  std::atomic<uint64_t> deleted = 0, failed = 0;
  meter.expect(files.size());
  in_parallel(files.size(), options.workers(), [&](size_t, size_t index) {
    if (const Status status = release(*files[index], *job, deleted); !status) {
      meter.complain(files[index]->path().string() + ": " + status.error().message);
      ++failed;
    }
    meter.add_files(1);
  });
  meter.end_line();
  if (failed > 0) return fail(Code::busy, "some of its snapshots are left; run this again");
  TRY(board->remove(*job));
  jobs.erase(job);
  tell_daemon(*volume, jobs);
  if (options.json) print_json({{"deleted_snapshots", deleted.load()}});
  if (!options.json)
    say("Stopped the job, and deleted {}.\n", counted(deleted, "snapshot", "snapshots"));
  return 0;
}

}  // namespace

Action define_run(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("DIRECTORY", options->directory, "A volume, or a directory on one")->required();
  add_destination_options(app, "--to", *options);
  app.add_option("--keep", options->keep,
                 "Keep the last backup of so many hours, days, weeks, months and years, as in "
                 "7d,4w,6m. A bare number keeps the newest. At first it is \"all\"")
      ->type_name("RULE");
  app.add_option("--daily", options->daily,
                 "Have the hosts do this each day at that time, or \"off\"")
      ->type_name("HH:MM");
  app.add_flag("--full", options->full, "Send whole disks this once, and not only their changes");
  add_work_options(app, *options);
  add_examples(app, {"atsfs backup run /srv/vms --to /backup --keep 7d,4w",
                     "atsfs backup run /srv/vms/acme --to site2:/srv/dr --daily 01:00"});
  app.footer("The volume remembers the options. Exits with 1 if any file has failed.\n\n" +
             app.get_footer());
  return [options] { return run(*options); };
}

Action define_join(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("VOLUME", options->directory, "Its mountpoint, or its file of settings")
      ->required();
  app.add_flag("--json", options->json, "Print JSON for each round");
  app.add_flag("--progress", options->progress, "Show progress even without a terminal");
  add_examples(app, {"atsfs backup join /srv/vms"});
  return [options] { return join(*options); };
}

Action define_stop(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("DIRECTORY", options->directory, "As it was given to `run`")->required();
  add_destination_options(app, "--to", *options);
  add_work_options(app, *options);
  add_examples(app, {"atsfs backup stop /srv/vms --to /backup"});
  return [options] { return stop(*options); };
}

}  // namespace atsfs::cli::backup
