// Lets hosts share a reset. When a port fails under all of them, or many die together, each
// preemption needs a reset that begins afterwards. A notice of a reset says neither when that began
// nor that it has ended, so whoever resets says both in one sector. spec/shared_reset.pml is the
// model, and journal/shared-resets.md has the reasons.
//
// Invariants:
// - A number is on the board before its reset is sent, and is marked as ended only by the host that
//   put it there, after the reply. So a higher number than one has read, if ended, is proof.
// - Only compare-and-write changes it, and no two contents are equal: a late copy does no harm.
// - If its commands fail, or its leader is gone, a host resets by itself. If they stall, it waits.
#pragma once

#include "device/paths/announcement.h"
#include "device/paths/resetter.h"

namespace atsfs {

class ResetBoard {
 public:
  ResetBoard(Runtime& runtime, Links& links, const Announcement& announcement, Resetter& resetter)
      : runtime_(runtime), links_(links), announcement_(announcement), resetter_(resetter) {}

  void place_at(Sector sector) { sector_ = sector; }
  // Succeeds once some host's reset has begun and ended since the call, or `is_moot` says so.
  // `is_wanted` is asked only before a reset of our own.
  Task<Status> await_reset(std::function<bool()> is_moot, IsWanted is_wanted = {});

 private:
  struct Lead {
    uint64_t number;
    std::vector<SectorBytes> posts;  // of this leader, that the board may hold
    Signal ended;
    bool is_over = false;
  };

  Task<Status> lead(SectorBytes begun, uint64_t number, IsWanted is_wanted,
                    std::function<bool()> is_moot);
  Task<> renew(Lead& lead);
  Task<> tell(Lead& lead, bool is_under_way);
  // Each is sent once, and fails with Code::not_ready if it is worth another try.
  Task<Result<SectorBytes>> read();
  Task<Status> swap(const SectorBytes& expected, const SectorBytes& desired);
  Task<Status> send(const Command& command);

  Runtime& runtime_;
  Links& links_;
  const Announcement& announcement_;
  Resetter& resetter_;
  std::optional<Sector> sector_;
};

}  // namespace atsfs
