#include "daemon/diagnoser.h"

#include <algorithm>

#include "share/cost.h"

namespace atsfs {
namespace {

constexpr int64_t most_further_trips = 2;
constexpr Duration long_wait_for_a_processor = 5ms;
constexpr size_t first_very_slow_bucket = 9;
static_assert(PathCounts::upper_bound(first_very_slow_bucket - 1) == 25600us);

uint32_t saturated(uint64_t count) { return uint32_t(std::min<uint64_t>(count, UINT32_MAX)); }
uint32_t microseconds(Duration time) { return saturated(std::max(time, 0ns) / 1us); }

uint64_t errors_of(const PathState& path) { return path.counts.busy + path.counts.lost; }

// A slow path delays every command. Slow writes or a slow image delay only some.
std::optional<size_t> quickest_bucket(const PathCounts& counts) {
  const auto found = std::ranges::find_if(counts.small_by_time, std::identity());
  if (found == counts.small_by_time.end()) return std::nullopt;
  return found - counts.small_by_time.begin();
}

}  // namespace

// An image that was closed and opened again counts from zero.
auto Diagnoser::Counted::since(const Counted& earlier) const -> Counted {
  if (served.requests < earlier.served.requests || served.bytes < earlier.served.bytes ||
      served.time < earlier.served.time)
    return *this;
  return {{served.requests - earlier.served.requests, served.bytes - earlier.served.bytes,
           served.time - earlier.served.time},
          std::max(delayed - earlier.delayed, 0ns),
          std::max(at_limit - earlier.at_limit, 0ns),
          std::max(held - earlier.held, 0ns),
          std::max(in_commands - earlier.in_commands, 0ns),
          failures - std::min(failures, earlier.failures)};
}

void Diagnoser::sample(Instant now, std::vector<PathState> paths,
                       const std::map<FileIndex, Duration>& command_times,
                       RunQueueCounts run_queue) {
  span_ = std::max<Duration>(now - std::exchange(sampled_, now), 1ms);
  std::map<FileId, Counted> before = std::exchange(totals_, {});
  latest_.clear();
  requests_ = 0;
  for (const auto& [file, listed] : activity_.meters()) {
    const std::shared_ptr<Activity::Meter> meter = listed.lock();
    Limiter& limiter = meter->limiter;
    const ByOperation<Tally> tallies = meter->tallies();
    // A worker hardly waits for anything but commands.
    totals_[file] = {
        reads_and_writes(tallies),
        limiter.time_delayed,
        limiter.time_in_debt(now),
        limiter.brake.time_in_line(),
        meter->time_on_workers(),
        tallies[size_t(Operation::read)].failures + tallies[size_t(Operation::write)].failures};
    Counted latest = totals_[file].since(before[file]);
    if (command_times.contains(file.index)) latest.in_commands += command_times.at(file.index);
    requests_ += latest.served.requests;
    if (latest.served.requests > 0 || latest.at_limit > 0s) latest_[file] = latest;
  }

  paths_ = paths;
  all_paths_ = {};
  for (size_t index = 0; index < paths_.size(); ++index) {
    PathCounts& counts = paths_[index].counts;
    // Two paths may have one name, and they move up the list when one goes.
    const bool is_in_place =
        index < path_totals_.size() && path_totals_[index].name == paths_[index].name;
    const auto earlier =
        is_in_place ? path_totals_.begin() + ptrdiff_t(index)
                    : std::ranges::find(path_totals_, paths_[index].name, &PathState::name);
    if (earlier != path_totals_.end()) counts = counts.since(earlier->counts);
    all_paths_ += counts;
  }
  path_totals_ = std::move(paths);

  // An answer is timed when we read it, so a starved host would take any array for slow.
  const RunQueueCounts earlier = std::exchange(run_queue_, run_queue);
  const Duration waited = std::min(run_queue.waited - earlier.waited, span_);
  const bool is_starved =
      4 * waited >= span_ &&
      waited >= (run_queue.time_slices - earlier.time_slices) * long_wait_for_a_processor;
  starved_share_ = is_starved ? in_seconds(waited) / in_seconds(span_) : 0;
  const bool is_slow = !is_starved && 2 * all_paths_.small_commands(first_very_slow_bucket) >
                                          all_paths_.small_commands();
  slow_samples_ = is_slow ? slow_samples_ + 1 : 0;
}

// The journal's commands and a lease's are no image's own. So this adds as many round trips as fit
// in the request's time and the host has had commands for.
Duration Diagnoser::arrays_part(Duration each, Duration in_commands) const {
  const Duration trip = all_paths_.small_mean();
  if (in_commands >= each || trip == 0s) return std::min(in_commands, each);
  const auto sent = int64_t((all_paths_.small_commands() + requests_ / 2) / requests_);
  const int64_t further =
      std::min((each - in_commands + trip / 4) / trip, sent - (in_commands > 0s));
  return std::min(in_commands + std::clamp<int64_t>(further, 0, most_further_trips) * trip, each);
}

PathNote Diagnoser::note_of_worst_path() const {
  const auto worst = std::ranges::max_element(paths_, {}, [](const PathState& path) {
    return std::tuple(errors_of(path), !path.trouble.empty(), quickest_bucket(path.counts));
  });
  if (worst == paths_.end()) return {};
  const PathCounts& counts = worst->counts;
  const size_t own = quickest_bucket(counts).value_or(0);
  const std::optional<size_t> others = quickest_bucket(all_paths_.since(counts));
  return {.name = worst->name.substr(0, max_path_name_bytes),
          .is_avoided = !worst->trouble.empty(),
          .microseconds = own > 0 ? microseconds(PathCounts::upper_bound(own - 1)) : 0,
          .others_microseconds = others ? microseconds(PathCounts::upper_bound(*others)) : 0,
          .busy = saturated(counts.busy),
          .lost = saturated(counts.lost)};
}

Diagnosis Diagnoser::diagnose(FileId file, Instant now) const {
  const Duration waited = activity_.meters().at(file).lock()->oldest_wait(now);
  Diagnosis found{.file = file,
                  .milliseconds = saturated(span_ / 1ms),
                  .waited_seconds = uint16_t(std::min<int64_t>(waited / 1s, UINT16_MAX)),
                  .worst_path = note_of_worst_path()};
  if (!latest_.contains(file)) return found;
  const auto& [served, delayed, at_limit, held, in_commands, failures] = latest_.at(file);
  found.failures = saturated(failures);
  auto percent = [&](Duration time) { return uint8_t(std::min<int64_t>(100 * time / span_, 100)); };
  found.percent_at_limit = percent(at_limit);
  found.percent_held = percent(held);
  found.requests = saturated(served.requests);

  // On the mount every wait is timed. An export's requests wait where the daemon cannot see them,
  // and only the first one's wait is known.
  const auto requests = int64_t(std::max<uint64_t>(served.requests, 1));
  const Duration first_ones = at_limit + held;
  found.is_wait_whole = delayed > 0s || first_ones == 0s;
  const double scale =
      delayed > 0s && first_ones > 0s ? in_seconds(delayed) / in_seconds(first_ones) : 1;
  found.limit_microseconds = microseconds(from_seconds(in_seconds(at_limit) * scale) / requests);
  found.share_microseconds = microseconds(from_seconds(in_seconds(held) * scale) / requests);
  if (served.requests == 0) return found;

  const Duration each = std::max(served.time - delayed, 0ns) / requests;
  Duration arrays = arrays_part(each, in_commands / requests);
  arrays -= from_seconds(in_seconds(arrays) * starved_share_);
  found.array_microseconds = microseconds(arrays);
  found.own_microseconds = microseconds(each - arrays);
  return found;
}

}  // namespace atsfs
