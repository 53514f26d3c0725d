// What a burn-in has seen, and the verdict that follows. No I/O.
//
// Invariants:
// - A promise passes only if the run was completed, and each of its checks was exercised.
// - A Tally names no host, address or LUN, so it is safe to publish.
#pragma once

#include <array>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

namespace atsfs::burn_in {

enum class Check : uint8_t {
  read_back,
  after_a_takeover,
  compare_and_write,
  new_blocks,
  metadata,
  writes_in_flight,
  fenced_write,
  second_writer,
  handoff,
  full_volume,
  dead_host,
};
inline constexpr size_t check_count = size_t(Check::dead_host) + 1;

const char* name_of(Check check);
const char* what_is_counted(Check check);

struct Promise {
  const char* name;
  const char* text;
  std::vector<Check> checks;
};
const std::vector<Promise>& promises();

// Hosts and paths are numbered from 1.
struct Violation {
  size_t host = 0;
  double at_seconds = 0;
  Check check{};
  std::string detail;
};

struct Outage {
  size_t host = 0;
  size_t path = 0;  // 0 if the host's requests waited
  double at_seconds = 0, seconds = 0;
  bool has_ended = true;
};

struct Tally {
  static constexpr size_t max_violations = 20, max_outages = 200;  // of one host

  std::array<uint64_t, check_count> exercised{};
  std::vector<Violation> violations;
  std::vector<Outage> outages;  // the longest
  uint64_t outage_count = 0, unplanned_fences = 0, failed_requests = 0;
  uint64_t unused_paths = 0;  // on standby, or not preferred, throughout
  double longest_reclaim_seconds = 0;
  bool is_complete = false;

  void count(Check check, uint64_t times = 1) { exercised[size_t(check)] += times; }
  void add(Outage outage);
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, host, at_seconds, check, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outage, host, path, at_seconds, seconds, has_ended)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, exercised, violations, outages, outage_count,
                                   unplanned_fences, failed_requests, unused_paths,
                                   longest_reclaim_seconds, is_complete)

// It is complete only if all of `hosts` are among them.
Tally sum_of(std::span<const Tally> tallies, size_t hosts);

enum class Verdict { passed, not_shown, failed };  // the worst comes last

const char* name_of(Verdict verdict);
Verdict verdict_on(const Tally& tally, Check check);
Verdict verdict_on(const Tally& tally, const Promise& promise);
Verdict verdict_on(const Tally& tally);

}  // namespace atsfs::burn_in
