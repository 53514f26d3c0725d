// One run of one host's daemon, from its login to its death: the shipping Device and Volume.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "device/heap_memory.h"
#include "device/open_paths.h"
#include "san/in_process/in_process_path.h"
#include "tests/simulation/checkers/verdict.h"
#include "tests/simulation/cluster/kernel_map.h"
#include "tests/simulation/cluster/virtual_worker.h"
#include "volume/volume.h"

namespace atsfs::sim {

// What an older version of atsfs would know.
inline const Features older_features = Features::released();
inline const Features newer_features = older_features | Features::of(Feature::for_tests);

class Life;

// What outlasts a restart.
struct Machine {
  Machine(VirtualTime& world, uint64_t seed);

  VirtualHost runtime;  // the core's thread
  Dice scheduler;       // decides all that concerns workers, so a run without any is as it was
  Duration longest_doze;
  std::string name;  // as the array knows it
  uint16_t paths = 1;
  uint64_t session_id = 1;         // another makes each of its paths a new I_T nexus
  uint8_t workers = 0;             // of its next life
  uint8_t shared_sessions = 0;     // so many of those workers have a path's own, and no extra one
  bool has_names_refused = false;  // those of its extra sessions through every second portal
  std::optional<KernelMap> map;    // else the paths are the daemon's own
  DeviceOptions device;
  MountOptions mount;
  std::unique_ptr<HeapMemory> memory;  // its run directory
  bool has_damaged_memory = false;
  Duration slot_lost_until = -1h;  // its slot was destroyed then, and no host had a copy (D65)
  std::vector<Life*> mounted;      // every life that has got that far
  int evictions_running = 0;       // each may hit a life that has yet to begin
};

class Life {
 public:
  Life(Machine& machine, san::Array& array, Timeline& timeline, std::string name);

  // The process is killed. Nothing more is sent, but what was sent may still land. Requests that
  // were running do return, and whatever they return must be ignored.
  void crash();
  void hang_logins_at(uint16_t portal, bool hangs = true);
  Task<Status> unmount();

  bool is_mounting() const { return !volume_ && !is_over_; }
  bool is_serving() const { return volume_ && !volume_->is_fenced() && !fate.ended.has_come(); }
  bool has_crashed() const { return has_crashed_; }
  // Its Device is closed. Requests may still be returning.
  bool is_over() const { return is_over_; }
  bool has_mounted() const { return volume_ != nullptr; }
  // Why the mount failed, or the Volume was fenced.
  const std::optional<Error>& error() const { return error_; }

  Volume& volume() { return *volume_; }
  Device& device() { return *device_; }
  Machine& machine() const { return machine_; }
  VirtualHost& runtime() { return machine_.runtime; }
  size_t workers() const { return workers_.size(); }
  VirtualWorker& worker(ThreadId worker) { return workers_.at(worker.value - 1); }
  Runtime& thread(ThreadId thread);
  // Each session has a portal to itself, so that a fault can be aimed at it.
  uint16_t portal_of(ThreadId worker) const {
    return 1 + (machine_.paths + worker.value - 1) % sessions_;
  }
  std::optional<ThreadId> worker_at(uint16_t portal) const;
  void resume_all_threads();

  Fate fate;
  std::set<FileId> opened;  // at any time
  // When the array first showed it that life in its slot. Only for the first page, and if hosts
  // mend.
  std::map<Incarnation, Duration> lives_read;
  // Copies, since its machine may be given another version or other files while it runs.
  const Features known_features;
  const std::vector<InheritedFile> inherited_files;

 private:
  Task<> run(san::Array& array);
  Task<Status> mount(san::Array& array);
  const Runtime& running_thread() const;
  void stop(std::string reason);

  Machine& machine_;
  Timeline& timeline_;
  const uint16_t sessions_;
  std::vector<san::InProcessPath*> paths_;
  std::deque<VirtualWorker> workers_;
  std::unique_ptr<Device> device_;
  std::unique_ptr<Volume> volume_;
  std::optional<Error> error_;
  bool has_crashed_ = false, is_stopping_ = false, is_over_ = false;
  TaskGroup stopping_, running_;
};

std::unique_ptr<san::InProcessPath> make_path(Runtime& runtime, san::Array& array,
                                              std::string_view host, uint16_t portal,
                                              uint64_t session_id = 1);

}  // namespace atsfs::sim
