// An array and its hosts in one thread, under virtual time. P3 is checked all the while.
//
//   SimulatedCluster cluster({.hosts = 2});           formatted, and all hosts mounted
//   auto file = cluster.run(cluster.volume(0).create(root_directory, "disk", {})).value();
//   cluster.crash(0);
//   cluster.run_for(20s);                             host 1 takes over
//   cluster.mount(0);
//
// A Volume stays valid, though fenced, for as long as the cluster. Destroy Handles before that.
#pragma once

#include <deque>
#include <unordered_map>
#include <unordered_set>

#include "tests/simulation/checkers/fence_watcher.h"
#include "tests/simulation/checkers/trace.h"
#include "tests/simulation/cluster/life.h"
#include "volume/format.h"

namespace atsfs::sim {

struct ClusterOptions {
  uint64_t seed = 1;
  size_t hosts = 2;
  uint16_t paths = 1;
  uint8_t workers = 0;
  uint8_t shared_sessions = 0;    // see Machine
  bool kernel_paths = false;      // then there are no workers
  bool refuses_sessions = false;  // the array admits the names of only some extra ones
  bool mount_all = true;
  bool qualified = true;  // if the array's preemption drains, the volume says so
  // Each data block holds a stranger's bytes until it is zeroed or written.
  bool is_poisoned = false;
  san::Options array{.bytes = 4 * GiB,
                     .fabric_delay{10us, 50us},
                     .service_delay{50us, 200us},
                     .reply_delay{10us, 50us}};
  FormatOptions format{.stale_window = 15s, .max_hosts = 8, .max_files = 256};
  DeviceOptions device;
  MountOptions mount;  // the name (h0, h1, ...) and the machine id are filled in
};

class SimulatedCluster {
 public:
  explicit SimulatedCluster(ClusterOptions options);
  ~SimulatedCluster();

  template <typename T>
  T run(Task<T> task, Duration limit = 1h) {
    return world_.run(std::move(task), limit);
  }
  void run_for(Duration duration) { world_.run_for(duration); }

  // Begins a new life of `host` and returns at once. A life that is not over crashes first.
  Life& start(size_t host);
  Status mount(size_t host);  // start(), and run until the mount has ended
  Status mount_all();
  Status unmount(size_t host);
  void crash(size_t host) { life(host).crash(); }
  void reconfigure(san::Configuration next);
  void power_cut(san::PowerCut cut = {});
  void note_damage(Sector first) {
    fence_watcher_.observe_damage(first);
    note_still_damaged(first);
  }
  void note_still_damaged(Sector first) { damaged_until_[first] = world().elapsed(); }
  bool was_damaged(Sector first, Duration since) const {
    return damaged_until_.contains(first) && damaged_until_.at(first) >= since;
  }
  // For tools: an open Device with no key and a path identity of its own. It lasts until
  // close_device(), or as long as the cluster.
  Device& open_device(std::string_view name);
  void close_device(Device& device);

  size_t hosts() const { return machines_.size(); }
  Machine& machine(size_t host) { return machines_[host]; }
  bool has_started(size_t host) const { return latest_[host] != nullptr; }
  Life& life(size_t host) { return *latest_[host]; }
  Volume& volume(size_t host) { return life(host).volume(); }
  std::deque<Life>& lives() { return lives_; }

  VirtualTime& world() { return world_; }
  Timeline& timeline() { return timeline_; }
  san::Array& array() { return array_; }
  const ClusterOptions& options() const { return options_; }
  const Geometry& geometry() const { return geometry_; }  // as formatted
  // Of all that the array has done. Two runs of one seed must agree on it.
  uint64_t fingerprint() const { return fingerprint_; }

  // In place of the array's own intercept() and audit(), which are taken. Only hosts are seen.
  std::function<san::Treatment(Life&, const san::CommandView&)> intercept;
  std::function<void(Life&, const san::AuditEvent&)> audit;

 private:
  void format();
  Status wait_for_mount(Life& life);
  Life* sender_of(san::SessionId session, const san::Nexus& nexus);
  void poison_before(const san::CommandView& command);
  void observe(const san::AuditEvent& event);

  ClusterOptions options_;
  VirtualTime world_;
  TraceScope trace_scope_{world_};
  Timeline timeline_{world_};
  san::Array array_;
  Geometry geometry_;
  FenceWatcher fence_watcher_{array_, geometry_, timeline_};
  uint64_t fingerprint_ = 0;
  std::map<Sector, Duration> damaged_until_;
  std::unordered_set<uint64_t> touched_blocks_;

  std::deque<Machine> machines_;
  std::deque<Life> lives_;
  std::vector<Life*> latest_;
  std::unordered_map<uint64_t, Life*> senders_;  // by session
  std::vector<std::unique_ptr<Device>> tools_;
};

}  // namespace atsfs::sim
