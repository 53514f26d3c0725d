// One guest's RAM, and the log that tells QEMU which pages we wrote during a migration.
// Every address that a guest or its QEMU names is translated here, and nowhere else.
#pragma once

#include <vector>

#include "base/buffers.h"
#include "vhost/mapping.h"

namespace atsfs::vhost {

struct GuestRange {
  uint64_t address = 0;
  uint64_t bytes = 0;
};

class GuestMemory {
 public:
  // Every pointer into the old table dies. On failure, nothing changes.
  Status set_table(const MemoryTable& table, std::span<const Descriptor> files);
  bool is_lost() const;

  // Adds the pieces of `range`, which may cross regions. False if any of it is not RAM.
  bool translate(GuestRange range, std::vector<iovec>& pieces) const;
  // Null unless the range lies in one region.
  uint8_t* at_guest_address(GuestRange range) const;
  uint8_t* at_front_end_address(uint64_t address, uint64_t bytes) const;

  Status set_log(const Descriptor& file, FileWindow window);
  void set_logging(bool on) { logging_ = on; }
  bool lacks_its_log() const { return logging_ && !log_; }
  // After the write, or QEMU might copy the page in between and think it clean.
  void log_write(GuestRange range) const {
    if (logging_ && log_) mark(range);
  }
  void log_write_at(const void* place, uint64_t bytes) const;

 private:
  struct Region {
    RegionDescription description;
    std::unique_ptr<Mapping> mapping;
  };

  // From `address` to the end of its region, in the address space that `start` selects.
  std::span<uint8_t> rest_of_region(uint64_t RegionDescription::* start, uint64_t address) const;
  void mark(GuestRange range) const;

  std::vector<Region> regions_;
  std::unique_ptr<Mapping> log_;
  bool logging_ = false;
};

}  // namespace atsfs::vhost
