// On a kernel path the array's notice of a rollback may go to another program, and the kernel logs
// in again without a word. So no reply is believed until sysfs has lately shown that nothing of the
// kind has happened, or else the witnesses have been read back. See journal/recent-changes.md.
//
// Our own iSCSI sessions hear every notice, and pay nothing for this.
#pragma once

#include <atomic>

#include "device/paths/path_set.h"
#include "device/recent_changes.h"

namespace atsfs {

class MissedNotices {
 public:
  MissedNotices(Runtime& core, PathSet& paths, KnownLun& lun, RecentChanges& recent,
                TaskGroup& tasks)
      : core_(core), paths_(paths), lun_(lun), recent_(recent), tasks_(tasks), looked_(core) {}

  // From any thread.
  Runtime& core() const { return core_; }
  bool are_possible() const { return ruled_out_until_.load() != Instant::max(); }
  bool are_ruled_out(Runtime& here) const {
    return !are_possible() || here.now() <= ruled_out_until_.load();
  }

  void note_new_path();
  // For a reply that has just come. A heartbeat's does not wait for the witnesses.
  Task<Status> rule_out(Lane lane);
  // A RecentChanges::Read, by any path.
  Task<Result<bool>> try_to_read(Sector first, std::span<uint8_t> bytes);

 private:
  Task<> look(uint64_t notices);
  Task<Status> check_mark();
  Task<Status> check_witnesses();

  Runtime& core_;
  PathSet& paths_;
  KnownLun& lun_;
  RecentChanges& recent_;
  TaskGroup& tasks_;
  std::atomic<Instant> ruled_out_until_ = Instant::max();
  uint64_t notices_seen_to_ = 0;
  std::optional<Instant> looking_since_;
  Signal looked_;
};

}  // namespace atsfs
