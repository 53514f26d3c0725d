// The lives that a machine has seen while it had its given initiator name. None of them can have
// got that name after it. See name_history.h.
//
// They are kept on the local disk. Any older state of that file, or a mix of two, shows fewer.
#pragma once

#include <algorithm>

#include "base/task_group.h"
#include "device/kernel/blocking_calls.h"
#include "layout/slot.h"

namespace atsfs {

class Volume;

struct LivesSeen {
  struct Life {
    uint64_t number = 0, key = 0;
    bool operator==(const Life&) const = default;
  };
  std::array<Life, most_slots> latest{};  // of each slot
  uint32_t saw_names_recorded = 0;        // so every later life has recorded its name
  uint32_t saw_older_versions_go = 0;     // and is in the table, if it may have left a session

  bool operator==(const LivesSeen&) const = default;
  bool has(const SlotRecord& slot) const {
    return std::ranges::count(latest, slot.key, &Life::key) > 0;
  }
};

// `name` is a name_id().
std::optional<LivesSeen> load_lives_seen(uint64_t name, uint64_t volume_id);
void store_lives_seen(uint64_t name, uint64_t volume_id, const LivesSeen& seen);

// Keeps the file up to date for one incarnation. Nothing waits for the local disk.
class LifeWatch {
 public:
  explicit LifeWatch(EventLoop& loop) : calls_(loop), stopped_(loop), task_(loop) {}

  void start(const Volume& volume, uint64_t name);
  Task<> stop();  // once the volume has been stopped

 private:
  Task<> watch(const Volume& volume, std::string path);

  BlockingCalls calls_;
  Signal stopped_;
  TaskGroup task_;
};

}  // namespace atsfs
