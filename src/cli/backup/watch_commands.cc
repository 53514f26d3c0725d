// `atsfs backup status` and `verify`.
#include "base/parsed_option.h"
#include "cli/backup/subcommands.h"
#include "cli/report.h"

namespace atsfs::cli::backup {
namespace {

constexpr size_t lookers = 32;

struct Options : CommonOptions {
  std::string path;
  Duration older_than = 26h;
  bool all = false;
};

struct Scene {
  static Result<Scene> of(const std::string& path) {
    Scene scene;
    ASSIGN(scene.volume, SourceVolume::holding(path));
    if (access(path.c_str(), F_OK) != 0) return fail_with_errno(Code::not_found, "{}", path);
    const auto board = JobBoard::of(*scene.volume, false);
    if (!failed_with(board, Code::not_found)) {
      ASSIGN(scene.board, board);
      ASSIGN(scene.jobs, scene.board->jobs());
    }
    ASSIGN(scene.survey, Survey::of(scene.volume));
    scene.place = scene.volume->place_of(path);
    for (Job& job : scene.jobs) {
      const auto found = scene.survey->places.find(FileId::from_inode_number(job.directory));
      if (found != scene.survey->places.end()) job.place = found->second;
    }
    std::erase_if(scene.jobs, [&](const Job& job) {
      return !is_within(job.place, scene.place) && !is_within(scene.place, job.place);
    });
    return scene;
  }

  std::shared_ptr<const SourceVolume> volume;
  std::shared_ptr<const JobBoard> board;
  std::shared_ptr<const Survey> survey;
  std::vector<Job> jobs;
  std::string place;
};

// A file, and its last good backup at one destination.
struct Row {
  std::string path, destination;
  Progress progress;
  bool is_overdue = true;
};

// Two jobs may bring a file to one destination.
std::vector<Row> rows_of(const SourceFile& file, const std::vector<Job>& jobs) {
  const Result<FileDescriptor> opened = file.open();
  if (failed_with(opened, Code::stale)) return {};
  std::map<std::string, Row> rows;
  for (const Job& job : jobs) {
    const Result<Progress> read =
        opened ? Progress::read(opened->number(), job) : fail(opened.error());
    const Progress progress = read ? *read : Progress{.problem = read.error().message};
    if (!is_within(file.place, job.place)) continue;
    const auto [row, is_new] = rows.try_emplace(job.destination);
    if (is_new || progress.time > row->second.progress.time)
      row->second = {file.path(), job.address.text(), progress};
  }
  if (rows.empty()) return {{file.path(), "", {.problem = "no job backs it up"}}};
  std::vector<Row> all;
  all.reserve(rows.size());
  for (const auto& [destination, row] : rows) all.push_back(row);
  return all;
}

OrderedJson seconds_or_null(int64_t time) {
  return time == 0 ? OrderedJson() : OrderedJson(time / (1s / 1ns));
}

void print_as_json(const Scene& scene, const std::vector<Row>& rows, size_t overdue) {
  OrderedJson jobs = OrderedJson::array(), files = OrderedJson::array();
  for (const Job& job : scene.jobs) {
    jobs.push_back({{"directory", scene.volume->path_of(job.place).string()},
                    {"destination", job.address.text()},
                    {"keep", text_or_null(job.keep)},
                    {"daily", text_or_null(job.daily)},
                    {"began", seconds_or_null(job.round.began)},
                    {"has_ended", job.has_ended()}});
  }
  for (const Row& row : rows) {
    files.push_back({{"path", row.path},
                     {"destination", text_or_null(row.destination)},
                     {"last_good", seconds_or_null(row.progress.time)},
                     {"consistency", text_or_null(row.progress.consistency)},
                     {"is_overdue", row.is_overdue},
                     {"problem", text_or_null(row.progress.problem)}});
  }
  print_json({{"overdue", overdue}, {"jobs", jobs}, {"files", files}});
}

void print_as_text(const Scene& scene, const std::vector<Row>& rows, size_t overdue, bool all) {
  for (const Job& job : scene.jobs) {
    const char* state = job.has_ended()                        ? "has ended"
                        : scene.board->has_anyone_at_work(job) ? "is under way"
                                                               : "was cut off";
    say("{} to {}, {}{}. The round of {} {}.\n", printable(scene.volume->path_of(job.place)),
        printable(job.address.text()), job.daily.empty() ? "by hand" : "daily at " + job.daily,
        job.keep.empty() ? "" : ", keeping " + job.keep, local_time(wall_time(job.round.began)),
        state);
  }
  Table table{{"FILE", "TO", "LAST GOOD", "TAKEN", "PROBLEM"}};
  for (const Row& row : rows) {
    if (!all && !row.is_overdue && row.progress.problem.empty()) continue;
    table.push_back({row.path, row.destination,
                     row.progress.time == 0 ? "never" : local_time(wall_time(row.progress.time)),
                     row.progress.consistency, row.progress.problem});
  }
  if (table.size() > 1) print_table(table);
  say("{} of {} overdue.\n", overdue, counted(rows.size(), "backup is", "backups are"));
}

Result<int> status(const Options& options) {
  ASSIGN(const Scene scene, Scene::of(options.path));
  const std::vector<const SourceFile*> files = scene.survey->within(scene.place);
  std::vector<std::vector<Row>> found(files.size());
  in_parallel(files.size(), lookers,
              [&](size_t, size_t index) { found[index] = rows_of(*files[index], scene.jobs); });
  std::vector<Row> rows;
  for (const auto& some : found) rows.insert(rows.end(), some.begin(), some.end());
  for (const std::string& place : scene.survey->unreadable)
    rows.push_back({place, "", {.problem = "it is damaged; run `atsfs check`"}});
  // One from the future shows a wrong clock, and says nothing about its age.
  for (const int64_t now = time_now(); Row & row : rows) {
    const Duration age(now - row.progress.time);
    row.is_overdue = row.progress.time == 0 || age > options.older_than || age < -24h;
  }
  const size_t overdue = std::ranges::count(rows, true, &Row::is_overdue);
  if (options.json) print_as_json(scene, rows, overdue);
  if (!options.json) print_as_text(scene, rows, overdue, options.all);
  return overdue == 0 ? 0 : 1;
}

enum class Verdict { equal, readable };

// Nothing if the source no longer has that content.
Result<std::optional<uint64_t>> digest_of_source(const SourceFile& file, int opened,
                                                 const Backup& backup) {
  ASSIGN(const auto snapshots, file.snapshots());
  for (const ListedSnapshot& snapshot : snapshots) {
    if (snapshot.id.identity.value != backup.identity) continue;
    ASSIGN(Stream stream, stream_of_snapshot(snapshot, std::nullopt));
    return digest_of(stream);
  }
  if (backup.file.size >= least_image_bytes) return std::nullopt;
  ASSIGN(const std::string content, read_whole_file(file.path()));
  ASSIGN(const FileFacts now, facts_of(*file.volume, file.place, opened));
  if (now.modified != backup.file.modified || content.size() != backup.file.size)
    return std::nullopt;
  Stream stream = stream_of_bytes({}, content);
  return digest_of(stream);
}

// The next round then sends all of it. Earlier backups and the origin may share the damage.
Status condemn(Destination& destination, const DiskRecord& record, const std::string& problem) {
  TRY(destination.judge(record.disk, record.newest(), true));
  std::vector<std::pair<std::string, uint64_t>> suspects;
  if (record.origin.identity != 0)
    suspects.emplace_back(record.origin.disk(), record.origin.identity);
  for (const Backup& backup : record.backups) {
    if (backup.is_sound() && backup.identity != record.newest())
      suspects.emplace_back(record.disk, backup.identity);
  }
  for (const auto& [disk, identity] : suspects) {
    if (failed_with(destination.digest(disk, identity), Code::damaged))
      TRY(destination.judge(disk, identity, true));
  }
  return fail(Code::damaged, "{}", problem);
}

Result<Verdict> compare(const SourceFile& file, const FileDescriptor& opened,
                        Destination& destination) {
  ASSIGN(const std::string disk, disk_identity(*file.volume, file.place, opened.number()));
  ASSIGN(const DiskRecord record, destination.describe(disk));
  if (record.backups.empty()) return fail(Code::damaged, "it has no backup there");
  const Backup& newest = record.backups.back();
  ASSIGN(const auto expected, digest_of_source(file, opened.number(), newest));
  const Result<uint64_t> found = newest.is_missing
                                     ? fail(Code::damaged, "part of its newest backup is missing")
                                     : destination.digest(disk, newest.identity);
  if (failed_with(found, Code::damaged)) TRY(condemn(destination, record, found.error().message));
  TRY(found);
  if (!expected && newest.is_damaged) return fail(Code::damaged, "it has failed before");
  if (!expected) return Verdict::readable;
  if (*found != *expected) TRY(condemn(destination, record, "its backup differs from its source"));
  if (newest.is_damaged) TRY(destination.judge(disk, newest.identity, false));
  return Verdict::equal;
}

// `status` names one that has no good backup from now on.
Result<Verdict> verify_file(const Scene& scene, const SourceFile& file, Destination& destination) {
  ASSIGN(const FileDescriptor opened, file.open());
  Result<Verdict> verdict = compare(file, opened, destination);
  for (const Job& job : scene.jobs) {
    if (failed_with(verdict, Code::damaged) && job.destination == destination.id())
      TRY(Progress{.problem = verdict.error().message}.write(opened.number(), job));
  }
  return verdict;
}

Result<int> verify(const Options& options) {
  ASSIGN(const Scene scene, Scene::of(options.path));
  ASSIGN(Address address, options.address());
  for (const Job& job : scene.jobs) {
    if (address.ssh.empty() && job.address.text() == address.text()) address = job.address;
  }
  std::vector<Destination> destinations;
  while (destinations.size() < options.workers()) destinations.emplace_back(address);
  TRY(destinations[0].connect());
  const std::vector<const SourceFile*> files = scene.survey->within(scene.place);
  std::vector<Result<Verdict>> verdicts(files.size());
  Meter meter(options.progress);
  meter.expect(files.size());
  in_parallel(files.size(), destinations.size(), [&](size_t worker, size_t index) {
    verdicts[index] = verify_file(scene, *files[index], destinations[worker]);
    if (!verdicts[index])
      meter.complain(files[index]->path().string() + ": " + verdicts[index].error().message);
    meter.add_files(1);
  });
  meter.end_line();
  OrderedJson failures = OrderedJson::array();
  for (size_t index = 0; index < files.size(); ++index) {
    if (verdicts[index]) continue;
    failures.push_back(
        {{"path", files[index]->path().string()}, {"problem", verdicts[index].error().message}});
  }
  const auto equal =
      std::ranges::count_if(verdicts, [](auto& one) { return one == Verdict::equal; });
  const size_t readable = files.size() - failures.size() - equal;
  if (options.json) {
    print_json({{"equal", equal}, {"only_readable", readable}, {"failed", failures}});
  } else {
    say("{} equal to the source, {} readable with no source to compare, {} failed.\n", equal,
        readable, failures.size());
  }
  return failures.empty() ? 0 : 1;
}

}  // namespace

Action define_status(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("PATH", options->path, "A volume, or a directory or a file on one")->required();
  add_parsed(app, "--older-than", options->older_than, parse_age,
             "The age from which a backup is overdue (default 26h)")
      ->type_name("TIME");
  app.add_flag("--all", options->all, "List every file");
  app.add_flag("--json", options->json, "Print JSON, with every file, and times in seconds");
  add_examples(app,
               {"atsfs backup status /srv/vms", "atsfs backup status /srv/vms --older-than 7d"});
  app.footer("Exits with 1 if any is overdue.\n\n" + app.get_footer());
  return [options] { return status(*options); };
}

Action define_verify(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("PATH", options->path, "A volume, or a directory or a file on one")->required();
  add_destination_options(app, "--to", *options);
  add_work_options(app, *options);
  add_examples(app, {"atsfs backup verify /srv/vms/web.raw --to site2:/srv/dr"});
  return [options] { return verify(*options); };
}

}  // namespace atsfs::cli::backup
