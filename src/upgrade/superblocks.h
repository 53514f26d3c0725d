// The superblock and its copy, in either format, as one conversion reads and rewrites them. The
// copy stays where format 1 has it until the end, since its new place is in an old journal.
//
// Invariants:
// - Each is changed only by compare-and-write, so of two conversions only the later can go on.
// - The copy is written first, unless the original is damaged. So one of them is always intact.
#pragma once

#include "claim/session.h"
#include "upgrade/format_one.h"

namespace atsfs {

class Superblocks {
 public:
  static Task<Result<Superblocks>> read(Device& device);

  // What the original said, or the copy if the original is damaged, in the terms of format 2.
  const VolumeDescription& volume() const { return volume_; }
  bool was_format_one() const { return was_format_one_; }

  Task<Status> write(uint8_t stage, Key converter);
  Task<Status> restore_format_one();
  // Moves the copy, and then lets hosts mount.
  Task<Status> finish(Session& session);

 private:
  struct Copy {
    Sector address;
    SectorBytes bytes{};
    std::optional<VolumeDescription> volume;

    Stamp next_stamp() const {
      return {open_envelope(bytes).value_or(Envelope()).stamp.version + 1};
    }
  };
  using Encode = SectorBytes (*)(const VolumeDescription&, Sector, Stamp);

  explicit Superblocks(Device& device) : device_(&device) {}
  Task<Status> write_both(Encode encode);
  Task<Status> replace(Copy& copy, const SectorBytes& desired);

  Device* device_;
  Copy original_{superblock_address}, copy_{format_one::superblock_copy_address};
  VolumeDescription volume_;
  bool was_format_one_ = false;
};

Error overtaken_by_another_upgrade();

}  // namespace atsfs
