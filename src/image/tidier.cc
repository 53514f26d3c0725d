#include "image/tidier.h"

#include <spdlog/spdlog.h>

namespace atsfs {
namespace {

constexpr Duration gap_between_turns = 100ms;
constexpr uint32_t beats_of_longest_rest = 16;

}  // namespace

Tidier::Tidier(ImageContext& context, Images& images, Regions& regions, ChorePace& pace)
    : context_(context),
      session_(context.session),
      queue_(context.tidy_queue),
      images_(images),
      freeing_{regions, pace} {}

void Tidier::start() { session_.background().spawn(run()); }

Task<Status> Tidier::finish(Duration limit) {
  const Duration deadline = context_.deadline(limit);
  while (queue_.has_a_promising_job() && !context_.has_passed(deadline)) {
    CO_TRY(co_await session_.sleep(10ms));
  }
  update_bulletin();
  co_return ok();
}

Task<> Tidier::run() {
  while (!context_.closing) {
    const Duration now = context_.heartbeat.healthy_time();
    Duration rest = session_.beat_interval();
    std::vector<std::pair<Duration, FileId>> due;
    for (auto& [file, job] : queue_.jobs()) {
      if (job.running || places(job.is_large()) == 0) continue;
      if (!job.next_heirs.empty() && context_.notices.is_heard_of(file))
        job.not_before = std::min(job.not_before, now + session_.beat_interval() / 4);
      if (job.not_before > now) {
        rest = std::min(rest, std::max<Duration>(job.not_before - now, 1ms));
      } else {
        due.emplace_back(job.not_before, file);
      }
    }
    // Those that have waited longest, or a few busy files could have every turn.
    std::ranges::sort(due);
    for (auto [since, file] : due) {
      Job& job = queue_.jobs().at(file);
      if (places(job.is_large()) > 0) session_.background().spawn(work(file, job));
    }
    update_bulletin();
    if (!co_await session_.wait(queue_.changed(), rest)) break;
  }
}

void Tidier::update_bulletin() {
  Bulletin& bulletin = context_.heartbeat.bulletin();
  std::set<RegionIndex> wanted;
  bulletin.pending_frees = 0;
  for (auto& [file, job] : queue_.jobs()) {
    if (const auto image = images_.find(file)) count_pending_blocks(*image, job);
    bulletin.pending_frees += job.pending_blocks;
    wanted.insert(job.wanted.begin(), job.wanted.end());
  }
  const bool was_content = bulletin.wanted.empty();
  bulletin.wanted.assign(wanted.begin(), wanted.end());
  bulletin.wanted.resize(std::min(wanted.size(), regions_wanted_at_once));
  bulletin.tidying = queue_.promises_space();
  if (was_content && !wanted.empty()) context_.heartbeat.announce_soon();
}

Task<> Tidier::work(FileId file, Job& job) {
  ATSFS_ASSERT(!job.running && places(job.is_large()) > 0);
  job.runs_as_large = job.is_large();
  --places(job.runs_as_large);
  job.running = true;
  if (std::exchange(job.asked_at, std::nullopt)) job.promises_space_until.reset();
  co_await session_.runtime().yield();
  const uint64_t additions = job.additions;
  Result<Tidied> outcome = co_await tidy_once(images_.get(file), freeing_, job);
  job.running = false;
  ++places(job.runs_as_large);
  if (!outcome) spdlog::debug("cannot tidy file {} now: {}", file.index, outcome.error().message);
  if (std::exchange(job.met_a_damaged_region, false) && failed_with(outcome, Code::damaged) &&
      job.retried && guard("frees_outwait_a_damaged_region")) {
    outcome = Tidied::later;
    job.promises_space_until = 0s;
  }

  if (job.promises_space_until != 0s) job.beats_of_rest = 0;
  const bool may_pass = failed_with(outcome, Code::busy) || failed_with(outcome, Code::damaged);
  if (may_pass && !std::exchange(job.retried, true)) {
    // A holder will do it, and our flag stays up until it has had time to raise its own. Damage
    // may have been only a run of bad reads.
    job.not_before = context_.deadline(2 * session_.beat_interval());
  } else if (failed_with(outcome, Code::busy) || failed_with(outcome, Code::stale) ||
             failed_with(outcome, Code::damaged) || outcome == Tidied::done) {
    if (failed_with(outcome, Code::damaged)) {
      spdlog::error("cannot free blocks of file {}: {}", file.index, outcome.error().message);
    }
    if (job.additions == additions || !outcome) queue_.jobs().erase(file);
  } else if (outcome == Tidied::later && job.additions == additions) {
    job.promises_space_until = 0s;
    job.wanted.clear();
    job.beats_of_rest = std::clamp(2 * job.beats_of_rest, 1U, beats_of_longest_rest);
    job.not_before = context_.deadline(job.beats_of_rest * session_.beat_interval());
  } else {
    Duration delay = outcome == Tidied::more ? gap_between_turns : session_.beat_interval() / 2;
    job.not_before = std::max(job.not_before, context_.deadline(delay));
  }
  queue_.changed().notify_all();
}

}  // namespace atsfs
