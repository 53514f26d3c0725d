#include "cli/backup/round.h"

#include <random>
#include <thread>

#include "cli/backup/group_backup.h"

namespace atsfs::cli::backup {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration wait_for_a_timer = 100s;  // which fires each minute
constexpr Duration shortest_rest = 100ms, longest_rest = 20s;
// How often a group may turn out to have changed since it was surveyed.
constexpr int most_patient_changes = 10, most_changes = 20;
constexpr size_t most_kept_failures = 1000;
// To open a file and find it done costs the array about as much as to ask after so many at once.
constexpr size_t files_asked_for_one_look = 256;

using Key = std::pair<std::string, FileId>;
Key key_of(const SourceFile& file) { return {file.volume->id, file.id}; }

enum class Outcome { untried, settled, done_by_another, busy, changed };

class RoundWork {
 public:
  RoundWork(std::shared_ptr<const SourceVolume> volume, const JobBoard& board, const Job& job,
            Meter& meter)
      : volume_(std::move(volume)), board_(board), job_(job), meter_(meter) {
    for (uint32_t worker = 0; worker < std::max(job.parallel, 1U); ++worker)
      destinations_.emplace_back(job.address, job.destination);
  }

  Result<RoundReport> run() {
    TRY(destinations_[0].connect());
    ASSIGN(const FileDescriptor presence, board_.take_part(job_, volume_->host));
    TRY(survey());
    for (Duration rest = shortest_rest; !waiting_.empty();) {
      const size_t before = settled_.size();
      if (make_a_pass()) TRY(survey());
      if (is_behind_the_others()) TRY(catch_up());
      if (waiting_.empty()) break;
      TRY(board_.job(job_.id));
      rest = settled_.size() > before ? shortest_rest : std::min(2 * rest, longest_rest);
      std::this_thread::sleep_for(rest);
    }
    TRY(conclude());
    return std::move(report_);
  }

 private:
  // Files that come after the first survey are for the next round, unless they replace one.
  Status survey() {
    ASSIGN(const auto found, Survey::of(volume_));
    const auto directory = found->places.find(FileId::from_inode_number(job_.directory));
    if (directory == found->places.end())
      return fail(Code::not_found, "{} has been deleted", volume_->path_of(job_.place).string());
    place_ = directory->second;
    unreadable_ = found->unreadable;
    ASSIGN(grouping_, Grouping::of(volume_, found, place_));
    waiting_.clear();
    size_t files = settled_.size();
    for (const Group& group : grouping_.groups) {
      const auto open = std::ranges::count_if(group.files, [&](const SourceFile& file) {
        const bool is_due =
            !has_surveyed_ || due_.contains(key_of(file)) || due_paths_.contains(file.path());
        if (is_due) due_.insert(key_of(file));
        if (is_due) due_paths_.insert(file.path());
        return is_due && !settled_.contains(key_of(file));
      });
      if (open > 0) waiting_.push_back(&group);
      files += open;
    }
    has_surveyed_ = true;
    meter_.expect(files);
    // Our own guests first, since no other host can freeze them, or snapshot them as cheaply.
    // For the rest, the hosts begin at different places.
    const auto others = std::ranges::partition(waiting_, [&](const Group* group) {
      return group->runs ? group->vm->host == volume_->host
                         : group->files.front().holder == volume_->host;
    });
    std::ranges::shuffle(others, std::mt19937_64(random_number()));
    return ok();
  }

  // Returns whether the survey is out of date.
  bool make_a_pass() {
    std::vector<Outcome> outcomes(waiting_.size(), Outcome::untried);
    in_parallel(waiting_.size(), destinations_.size(), [&](size_t worker, size_t index) {
      if (is_behind_the_others()) return;
      outcomes[index] = try_group(*waiting_[index], destinations_[worker]);
      if (outcomes[index] == Outcome::done_by_another) ++vain_looks_;
    });
    std::vector<const Group*> left;
    for (const Outcome kind : {Outcome::untried, Outcome::changed, Outcome::busy}) {
      for (size_t index = 0; index < outcomes.size(); ++index) {
        if (outcomes[index] == kind) left.push_back(waiting_[index]);
      }
    }
    waiting_ = std::move(left);
    return std::ranges::count(outcomes, Outcome::changed) > 0;
  }

  bool is_behind_the_others() const {
    return vain_looks_ > waiting_.size() / files_asked_for_one_look;
  }

  // Or each host would open every file that the others have done.
  Status catch_up() {
    vain_looks_ = 0;
    std::vector<FileId> files;
    for (const Group* group : waiting_) {
      for (const SourceFile& file : group->files) {
        if (file.volume->id == volume_->id) files.push_back(file.id);
      }
    }
    if (files.empty()) return ok();
    ASSIGN(const std::vector<Progress> all, Progress::read_each(*volume_, files, job_));
    std::map<Key, const Progress*> done;
    for (size_t index = 0; index < files.size(); ++index) {
      if (all[index].round >= job_.round.number) done[{volume_->id, files[index]}] = &all[index];
    }
    std::erase_if(waiting_, [&](const Group* group) {
      const bool is_done = std::ranges::all_of(
          group->files, [&](const SourceFile& file) { return done.contains(key_of(file)); });
      if (!is_done) return false;
      for (const SourceFile& file : group->files) settle(file, *done.at(key_of(file)));
      return true;
    });
    return ok();
  }

  int changes_of(const Group& group, int more = 0) {
    const std::scoped_lock lock(mutex_);
    return changes_[group.files.front().path()] += more;
  }

  Outcome try_group(const Group& group, Destination& destination) {
    std::vector<OpenDisk> disks;
    std::vector<Claim> claims;
    const Result<Outcome> outcome = take(group, destination, disks, claims);
    if (outcome) return *outcome;
    // Among a rename's effects are errors of any kind.
    const bool has_changed = outcome.error().code == Code::stale ||
                             std::ranges::any_of(group.files, [](const SourceFile& file) {
                               return failed_with(file.open(), Code::stale);
                             });
    if (has_changed && changes_of(group, 1) < most_changes) return Outcome::changed;
    for (const SourceFile& file : group.files) {
      const Result<FileDescriptor> opened = file.open();
      Result<Progress> progress =
          opened ? Progress::read(opened->number(), job_) : fail(opened.error());
      Progress failed = progress.value_or(Progress());
      failed.failed_attempt = job_.round.attempt;
      failed.problem = outcome.error().message;
      if (progress && claims.size() == group.files.size())
        std::ignore = failed.write(opened->number(), job_);
      failed.round = 0;
      settle(file, failed);
    }
    return Outcome::settled;
  }

  void settle(const SourceFile& file, const Progress& progress) {
    const std::scoped_lock lock(mutex_);
    if (!settled_.insert(key_of(file)).second) return;
    meter_.add_files(1);
    if (progress.round < job_.round.number) {
      report_.failures.push_back({file.path(), progress.problem, progress.time});
      meter_.complain(fmt::format("{} failed: {}", file.path().string(), progress.problem));
      return;
    }
    ++report_.done;
    report_.frozen += progress.consistency == "frozen" ? 1 : 0;
    report_.unfrozen += progress.consistency == "crash" ? 1 : 0;
  }

  Result<bool> is_settled_already(const std::vector<OpenDisk>& disks) {
    std::vector<Progress> all;
    for (const OpenDisk& disk : disks) {
      ASSIGN(all.emplace_back(), Progress::read(disk.file.number(), job_));
      if (all.back().round < job_.round.number && all.back().failed_attempt < job_.round.attempt)
        return false;
    }
    for (size_t index = 0; index < disks.size(); ++index) settle(disks[index].source, all[index]);
    return true;
  }

  bool is_for_its_own_host(const Group& group) {
    if (!group.runs || group.vm->host == volume_->host) return false;
    if (!group.vm->has_agent && !needs_to_be_still(group)) return false;
    const std::string& host = group.vm->host;
    const bool takes_part = board_.takes_part(job_, host);
    const std::scoped_lock lock(mutex_);
    const auto seen = last_seen_.try_emplace(host, began_).first;
    if (takes_part) seen->second = Clock::now();
    return takes_part || (grouping_.hosts_with_timers.contains(host) &&
                          Clock::now() < seen->second + wait_for_a_timer);
  }

  // Code::stale if its VM has started, stopped or migrated since the survey.
  Result<bool> is_being_written(const Group& group) {
    bool is_written = false;
    for (const SourceFile& file : group.files) {
      ASSIGN(const std::string holder, file.volume->holder_of(file.id));
      if (group.vm && holder != file.holder && changes_of(group) < most_patient_changes)
        return fail(Code::stale, "{} has changed hands", file.path().string());
      is_written |= !holder.empty();
    }
    return is_written;
  }

  Result<const JobBoard*> board_of(const SourceVolume& volume) {
    if (volume.id == volume_->id) return &board_;
    const std::scoped_lock lock(mutex_);
    auto& kept = other_boards_[volume.id];
    if (!kept) {
      ASSIGN(kept, JobBoard::of(volume, true));
    }
    return kept.get();
  }

  Result<bool> claim(const OpenDisk& disk, std::vector<Claim>& claims) {
    ASSIGN(const JobBoard* const board, board_of(*disk.source.volume));
    ASSIGN(std::optional<Claim> held, board->claim_disk(job_, disk.identity));
    if (held) claims.push_back(std::move(*held));
    return held.has_value();
  }

  Result<Rules> rules_for(const Group& group) {
    Rules rules;
    for (const SourceFile& file : group.files) {
      ASSIGN(const JobBoard* const board, board_of(*file.volume));
      ASSIGN(const std::vector<Job> jobs, board->jobs());
      const auto& places = grouping_.surveys.at(file.volume->id)->places;
      for (const Job& job : jobs) {
        const auto directory = places.find(FileId::from_inode_number(job.directory));
        if (job.destination == job_.destination && directory != places.end() &&
            is_within(file.place, directory->second))
          rules[job.id] = job.keep;
      }
    }
    return rules;
  }

  Result<Outcome> take(const Group& group, Destination& destination, std::vector<OpenDisk>& disks,
                       std::vector<Claim>& claims) {
    for (const SourceFile& file : group.files) {
      ASSIGN(FileDescriptor opened, file.open());
      disks.push_back({file, std::move(opened)});
    }
    ASSIGN(bool is_settled, is_settled_already(disks));
    if (is_settled) return Outcome::done_by_another;
    ASSIGN(const bool is_written, is_being_written(group));
    if (is_for_its_own_host(group)) return Outcome::busy;
    for (OpenDisk& disk : disks) {
      ASSIGN(disk.identity,
             disk_identity(*disk.source.volume, disk.source.place, disk.file.number()));
      ASSIGN(const bool is_ours, claim(disk, claims));
      if (!is_ours) return Outcome::busy;
    }
    ASSIGN(is_settled, is_settled_already(disks));
    if (is_settled) return Outcome::done_by_another;

    // A snapshot that is taken from now on counts for every round that has begun.
    const Result<Job> latest = board_.job(job_.id);
    if (failed_with(latest, Code::not_found)) return Outcome::busy;
    TRY(latest);
    ASSIGN(Rules rules, rules_for(group));
    const GroupOrder order{.job = *latest,
                           .volume = *volume_,
                           .grouping = grouping_,
                           .group = group,
                           .disks = disks,
                           .rules = std::move(rules),
                           .is_written = is_written,
                           .can_wait = changes_of(group) < most_patient_changes,
                           .count_bytes = std::bind_front(&Meter::add_bytes, &meter_)};
    ASSIGN(GroupResult result, back_up_group(order, destination));
    const Progress progress{latest->round.number, result.time, result.consistency};
    for (const OpenDisk& disk : disks) TRY(progress.write(disk.file.number(), job_));
    for (const OpenDisk& disk : disks) settle(disk.source, progress);
    for (const std::string& disk : group.left_out)
      result.warnings.push_back(fmt::format("its disk {} is not in its backup", disk));
    note(group, result.warnings);
    return Outcome::settled;
  }

  void note(const Group& group, const std::vector<std::string>& warnings) {
    const std::scoped_lock lock(mutex_);
    report_.done_here += group.files.size();
    for (const std::string& warning : warnings) {
      const std::string name = group.vm ? group.vm->name : group.files.front().path().string();
      meter_.complain(report_.warnings.emplace_back(fmt::format("{}: {}", name, warning)));
    }
  }

  Status conclude() {
    for (const std::string& place : unreadable_) {
      if (place.starts_with('/') && !is_within(place, place_)) continue;
      const std::string name = place.starts_with('/') ? volume_->path_of(place).string() : place;
      report_.failures.push_back({name, "it is damaged; run `atsfs check`"});
      meter_.complain(fmt::format("{} failed: {}", name, report_.failures.back().problem));
    }
    std::ranges::sort(report_.failures, {}, &Failure::last_good);
    ASSIGN(const Claim held, board_.claim_jobs());
    ASSIGN(Job job, board_.job(job_.id));
    if (job.ended_attempt >= job_.round.attempt) return ok();
    job.place = place_;
    job.ended_attempt = job_.round.attempt;
    job.ended = time_now();
    job.good_since = job_.round.began;
    job.failures = report_.failures;
    job.failures.resize(std::min(job.failures.size(), most_kept_failures));
    return board_.save(job);
  }

  const std::shared_ptr<const SourceVolume> volume_;
  const JobBoard& board_;
  const Job& job_;
  Meter& meter_;
  const Clock::time_point began_ = Clock::now();
  std::vector<Destination> destinations_;  // one for each worker

  // These change only between passes.
  bool has_surveyed_ = false;
  std::string place_;
  std::vector<std::string> unreadable_;
  Grouping grouping_;
  std::set<Key> due_;
  std::set<fs::path> due_paths_;
  std::vector<const Group*> waiting_;

  std::atomic<size_t> vain_looks_ = 0;  // since it last caught up

  std::mutex mutex_;
  std::set<Key> settled_;
  std::map<fs::path, int> changes_;
  std::map<std::string, Clock::time_point> last_seen_;
  std::map<std::string, std::shared_ptr<const JobBoard>> other_boards_;
  RoundReport report_;
};

}  // namespace

Result<RoundReport> work_on_round(const std::shared_ptr<const SourceVolume>& volume,
                                  const JobBoard& board, const Job& job, Meter& meter) {
  return RoundWork(volume, board, job, meter).run();
}

}  // namespace atsfs::cli::backup
