// A machine's paths as its kernel keeps them: they outlast a daemon, and they come and go.
#pragma once

#include <map>

#include "san/in_process/in_process_path.h"

namespace atsfs::sim {

class KernelMap {
 public:
  // With `in_pairs`, portals 1 and 2 are reached from one initiator port, 3 and 4 from another.
  KernelMap(Runtime& runtime, san::Array& array, std::string initiator, uint16_t portals,
            bool in_pairs);

  // For a new daemon: the paths that are there now, and the source of later ones.
  Sessions open();
  void crash();  // that daemon's
  // The kernel has a new path through that portal after `absence`.
  void remove(uint16_t portal, Duration absence, bool returns_as_another_nexus);
  void end_absences();

 private:
  class Member;
  class Source;

  struct Disk {
    uint64_t isid = 0;
    Instant absent_until;
    Member* member = nullptr;
  };

  std::unique_ptr<Path> find_new();

  Runtime& runtime_;
  san::Array& array_;
  const std::string initiator_;
  std::map<uint16_t, Disk> disks_;
  uint64_t crashes_ = 0;
};

}  // namespace atsfs::sim
