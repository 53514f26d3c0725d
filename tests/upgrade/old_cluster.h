// A simulated array that holds the volume of old_volume.py, as the old program left it.
#pragma once

#include "tests/check/scene.h"
#include "upgrade/convert.h"

namespace atsfs {

enum class Fencing { reservations, timed };

class OldCluster : public sim::SimulatedCluster {
 public:
  // One `atsfs upgrade`, on a machine of its own.
  struct Run {
    explicit Run(Runtime& runtime) : task(runtime) {}
    TaskGroup task;
    Device* device = nullptr;
    std::optional<Result<bool>> outcome;
  };

  OldCluster(uint64_t seed, Fencing fencing, bool force_unit_access = true);
  ~OldCluster();
  static VolumeDescription saved();

  Run& begin_conversion(std::string_view machine);
  Result<bool> wait_for(Run& run);
  Result<bool> convert(std::string_view machine = "upgrade") {
    return wait_for(begin_conversion(machine));
  }

  // Whether the old program would take the superblock for its own.
  bool is_format_one();
  // Whether every sector but the copy of the superblock says what it said at first.
  bool is_as_it_was();
  const VolumeDescription& old() const { return old_; }
  RegionRecord region(RegionIndex index);

  // These mount host 0 if need be.
  bool has_all_data();
  bool new_blocks_are_zeros();  // it fills the volume
  std::vector<check::Finding> findings();

 private:
  std::map<uint64_t, SectorBytes> snapshot();
  Volume& mounted();
  Result<std::unique_ptr<Handle>> open(std::string_view path);

  VolumeDescription old_;
  std::map<uint64_t, SectorBytes> at_first_;
  std::deque<Run> runs_;
};

}  // namespace atsfs
