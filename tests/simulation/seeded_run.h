// One whole run from one seed: the array, the volume, the load and the faults all follow from it.
#pragma once

#include "tests/simulation/cluster/simulated_cluster.h"

namespace atsfs::sim {

// From here on the array fails long runs of commands. The seeds below keep their meaning.
inline constexpr uint64_t first_seed_with_long_errors = 1'000'000'000;

// From here on fencing is timed, and the long errors begin again a billion later.
inline constexpr uint64_t first_timed_seed = 10'000'000'000;

constexpr bool has_long_errors(uint64_t seed) {
  return seed % first_timed_seed >= first_seed_with_long_errors;
}

// In the second half of each billion, zeroing is slow and many writes cover whole blocks. One
// zeroing can then take longer than a timed volume allows.
constexpr bool outruns_zeroing(uint64_t seed) {
  return seed < first_timed_seed && seed % 1'000'000'000 >= 500'000'000;
}

// Three ranges of a hundred million in each billion have paths of other kinds.
enum class PathKind { own, coming_and_going = 2, sharing_keys, refused_sessions };

constexpr PathKind path_kind_of(uint64_t seed) {
  const uint64_t range = seed % 1'000'000'000 / 100'000'000;
  return seed < first_timed_seed && range >= 2 && range <= 4 ? PathKind(range) : PathKind::own;
}

// In the sixth tenth of each hundred million, hosts zero ahead.
constexpr bool has_reserve(uint64_t seed) { return seed % 100'000'000 / 10'000'000 == 5; }

// In the last tenth of each hundred million, files have snapshots.
constexpr bool has_snapshots(uint64_t seed) { return seed % 100'000'000 / 10'000'000 == 9; }

// Two of its millions have clones too.
constexpr bool has_clones(uint64_t seed) { return seed % 100'000'000 / 2'000'000 == 47; }

// Its ninth million has clones as well, and guests that make many first writes over older data.
constexpr bool has_many_promises(uint64_t seed) { return seed % 100'000'000 / 1'000'000 == 98; }

// In its fourth million, which has such guests too, even one small version is worth a pack.
constexpr bool packs_eagerly(uint64_t seed) { return seed % 100'000'000 / 1'000'000 == 93; }

// In the seventh, hosts have more sessions than their share of keys, and seldom a verdict.
constexpr bool has_few_keys(uint64_t seed) { return seed % 100'000'000 / 10'000'000 == 6; }

// In the eighth, pages of metadata are destroyed, and the hosts mend them. So they are beside
// snapshots, in the last million.
constexpr bool has_bad_sectors(uint64_t seed) {
  const uint64_t million = seed % 100'000'000 / 1'000'000;
  return seed < first_timed_seed && (million / 10 == 7 || million == 99);
}

struct RunSummary {
  size_t hosts = 0;
  Duration simulated{};
  uint64_t requests = 0, takeovers = 0;
  uint64_t fingerprint = 0;
};

// Each of these makes a seed a different run.
struct RunOptions {
  bool check_in_use = false;
  bool without_workers = false;  // else half of the seeds have some
};

// Returns only if every promise was kept.
RunSummary run_seed(uint64_t seed, RunOptions options = {});

}  // namespace atsfs::sim
