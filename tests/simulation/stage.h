// A cluster with its referee and its faults, for a story that is told step by step.
#pragma once

#include <list>

#include "tests/simulation/calm_phase.h"
#include "tests/simulation/faults/faults.h"
#include "tests/simulation/faults/tripwire.h"

namespace atsfs::sim {

// 64 blocks in regions of 4, so that space is soon reused, and a stale window of 3 s.
ClusterOptions small_cluster(uint64_t seed, size_t hosts);
// Two hosts, and a protected cache.
ClusterOptions with_workers(uint64_t seed, uint8_t workers = 1);
// Sizes the LUN for so many regions, less up to a 32nd of the journals if those are over 32 MiB.
void fit_array(ClusterOptions& options, uint64_t regions);

class Stage {
 public:
  explicit Stage(ClusterOptions options);

  Life& life(size_t host) { return cluster.life(host); }
  Client& client(size_t host);  // of its latest life
  // The grace, which is also the stale window unless the story gives it a longer one.
  Duration window() const { return cluster.options().format.deadlines().grace; }

  template <typename T>
  T must(Task<Result<T>> request, std::string_view promise = "progress") {
    return sim::must(cluster, std::move(request), promise);
  }
  // Lets a request run in the background. The outcome is empty until it has returned.
  const std::optional<Status>& begin(Task<Status> request);
  void wait_until(const std::function<bool()>& done, std::string_view what);
  void wait_for_recovery(Life& life);
  void mount(size_t host);

  // The stage closes these at the end, unless close() has.
  CheckedFile& create(size_t host, std::string name);
  CheckedFile& open(size_t host, std::string name);
  void close(CheckedFile& file);
  // Writes two pages into each of so many blocks, and syncs.
  void populate(CheckedFile& file, uint64_t first_block, uint64_t blocks);

  // Ends all faults, and runs the calm phase.
  // Begins a first write whose record stays in the array's cache, as an older version's would. The
  // write is never answered, so it is owed to nobody.
  void leave_a_record_in_the_cache(CheckedFile& file, uint64_t offset);
  void finish(CalmOptions options = {.fill = true});

  SimulatedCluster cluster;
  Referee referee{cluster};
  Faults faults{referee};
  Tripwire tripwire{cluster};

 private:
  std::list<Client> clients_;
  std::vector<SharedFile> files_;
  std::list<std::optional<Status>> outcomes_;
  TaskGroup requests_{cluster.world()};
};

}  // namespace atsfs::sim
