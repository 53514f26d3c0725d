// What the hosts of a volume share about its backups, in the directory .backups at its root.
//
//   jobs/ID.json      a Job
//   claims/           a Claim on the jobs, and one on each disk that is being backed up
//   hosts/ID-HOST     locked while HOST works for that job
//   definitions/, frozen/   for libvirt's hook
//
// Each file's own Progress is in an attribute. No clock decides what has been done.
#pragma once

#include "cli/backup/claim.h"
#include "cli/backup/destination.h"
#include "cli/backup/survey.h"

namespace atsfs::cli::backup {

struct Failure {
  std::string path, problem;
  int64_t last_good = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Failure, path, problem, last_good)

// A round backs up every file once. An attempt tries each that its round still lacks.
struct Round {
  uint64_t number = 0, attempt = 0;  // both only rise
  int64_t began = 0, hour = 0;
  bool sends_all = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Round, number, attempt, began, hour, sends_all)

// One directory, and one destination.
struct Job {
  std::string id;
  uint64_t directory = 0;  // its inode number
  std::string place;       // where that was last seen
  Address address;
  std::string destination;  // its id
  std::string keep, daily;  // the second is HH:MM, or empty
  uint32_t parallel = 0;
  int64_t created = 0;
  Round round;
  // Of the last attempt that came to its end.
  uint64_t ended_attempt = 0;
  int64_t ended = 0, good_since = 0;  // all but the failures have a backup from the second on
  std::vector<Failure> failures;

  bool has_ended() const { return ended_attempt >= round.attempt; }
  void begin_round();
  // Begins a round or an attempt if its schedule says so. Returns whether it has.
  bool begin_what_is_due();
  // Those that it takes have such names.
  std::string snapshot_prefix() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Job, id, directory, place, address, destination,
                                                keep, daily, parallel, created, round,
                                                ended_attempt, ended, good_since, failures)

// Minutes since midnight.
Result<int> parse_time_of_day(const std::string& text);

// How far one job has got with one file.
struct Progress {
  static Result<Progress> read(int file, const Job& job);
  // Much cheaper for many. It is blank where it cannot be read.
  static Result<std::vector<Progress>> read_each(const SourceVolume& volume,
                                                 const std::vector<FileId>& files, const Job& job);
  Status write(int file, const Job& job) const;
  static void erase(int file, const Job& job);

  uint64_t round = 0;  // the last that backed it up
  int64_t time = 0;
  std::string consistency;
  uint64_t failed_attempt = 0;
  std::string problem;  // since then
};

class JobBoard {
 public:
  // Code::not_found if the volume has none, unless we `may_create` it.
  static Result<std::shared_ptr<const JobBoard>> of(const SourceVolume& volume, bool may_create);
  explicit JobBoard(FileDescriptor directory);

  Result<std::vector<Job>> jobs() const;
  Result<Job> job(const std::string& id) const;
  // Whoever changes a job has this, and has read the job since taking it.
  Result<Claim> claim_jobs() const;
  Status save(const Job& job) const;
  Status remove(const Job& job) const;

  Result<std::optional<Claim>> claim_disk(const Job& job, const std::string& disk) const;
  // For other work on a file that only one command may do at a time.
  Result<std::optional<Claim>> claim(const std::string& name) const;
  Result<FileDescriptor> take_part(const Job& job, const std::string& host) const;
  bool takes_part(const Job& job, const std::string& host) const;
  bool has_anyone_at_work(const Job& job) const;

 private:
  FileDescriptor directory_;
  fs::path path_;  // no user can redirect it
};

}  // namespace atsfs::cli::backup
