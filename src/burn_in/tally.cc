#include "burn_in/tally.h"

#include <algorithm>

namespace atsfs::burn_in {
namespace {

struct Wording {
  const char* name;
  const char* counted;
};

constexpr std::array<Wording, check_count> wordings{{
    {"read_back", "synced writes that their host read back"},
    {"after_a_takeover", "synced writes that were read after their host's takeover"},
    {"compare_and_write", "compare-and-writes that were won in a race"},
    {"new_blocks", "blocks that hosts took at once, and a peer checked"},
    {"metadata", "checks of the whole volume"},
    {"writes_in_flight", "evictions with writes in flight"},
    {"fenced_write", "writes that a fenced host sent all the same"},
    {"second_writer", "attempts to take an image from its live writer"},
    {"handoff", "handoffs, after which all was read"},
    {"full_volume", "races for the last block"},
    {"dead_host", "dead hosts that nobody needed"},
}};

}  // namespace

const char* name_of(Check check) { return wordings.at(size_t(check)).name; }
const char* what_is_counted(Check check) { return wordings.at(size_t(check)).counted; }

const std::vector<Promise>& promises() {
  using enum Check;
  static const std::vector<Promise> all{
      {"P1", "A synced write survives", {read_back, after_a_takeover}},
      {"P2", "No block is in two files", {compare_and_write, new_blocks, metadata}},
      {"P3", "A fenced host writes nothing", {writes_in_flight, fenced_write}},
      {"P4", "An image has one writer", {compare_and_write, second_writer, handoff}},
      {"P5", "Contested space is refused, and a dead host's comes back", {full_volume, dead_host}},
  };
  return all;
}

void Tally::add(Outage outage) {
  ++outage_count;
  outages.push_back(outage);
  if (outages.size() > max_outages)
    outages.erase(std::ranges::min_element(outages, {}, &Outage::seconds));
}

Tally sum_of(std::span<const Tally> tallies, size_t hosts) {
  Tally sum{.is_complete = tallies.size() == hosts && hosts > 0};
  for (const Tally& each : tallies) {
    for (size_t check = 0; check < check_count; ++check)
      sum.exercised[check] += each.exercised[check];
    std::ranges::copy(each.violations, std::back_inserter(sum.violations));
    std::ranges::copy(each.outages, std::back_inserter(sum.outages));
    sum.outage_count += each.outage_count;
    sum.unplanned_fences += each.unplanned_fences;
    sum.unused_paths += each.unused_paths;
    sum.failed_requests += each.failed_requests;
    sum.longest_reclaim_seconds =
        std::max(sum.longest_reclaim_seconds, each.longest_reclaim_seconds);
    sum.is_complete &= each.is_complete;
  }
  std::ranges::sort(sum.violations, {}, &Violation::at_seconds);
  std::ranges::sort(sum.outages, {}, &Outage::at_seconds);
  return sum;
}

const char* name_of(Verdict verdict) {
  return verdict == Verdict::passed   ? "passed"
         : verdict == Verdict::failed ? "failed"
                                      : "not shown";
}

Verdict verdict_on(const Tally& tally, Check check) {
  if (std::ranges::count(tally.violations, check, &Violation::check) > 0) return Verdict::failed;
  const bool is_shown = tally.is_complete && tally.exercised[size_t(check)] > 0;
  return is_shown ? Verdict::passed : Verdict::not_shown;
}

Verdict verdict_on(const Tally& tally, const Promise& promise) {
  Verdict worst = Verdict::passed;
  for (const Check check : promise.checks) worst = std::max(worst, verdict_on(tally, check));
  return worst;
}

Verdict verdict_on(const Tally& tally) {
  Verdict worst = Verdict::passed;
  for (size_t check = 0; check < check_count; ++check)
    worst = std::max(worst, verdict_on(tally, Check(check)));
  return worst;
}

}  // namespace atsfs::burn_in
