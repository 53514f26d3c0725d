// Which paths this host's slot names. A key that a recoverer finds missing may have been removed by
// an abort that is still running, or may never have existed; the slot tells it which. No I/O.
//
// Invariants, while there is a slot and a key:
// - A path carries a change to the medium only after a write of the slot, begun since the path last
//   got its key, has named it. Writes of the slot itself are exempt: a late one cannot win.
//   So are those of the ResetBoard, where a late one does no harm, and zeros over the slot's
//   unreadable page, where late ones are damage that is mended again.
// - A path is named until it has no key and every change that it carried is dead.
// A takeover begins by freezing the slot, so no path comes into use behind its back.
#pragma once

#include "device/paths/links.h"

namespace atsfs {

class Announcement {
 public:
  explicit Announcement(Links& links) : links_(links) {}

  // Each as in device/device.h.
  PathBits propose_paths();
  void note_announced(Sector slot, PathBits paths);
  void forget_slot();

  bool has_slot() const { return slot_.has_value(); }
  // The least that a path must be, if it has a key, to carry `command`.
  Standing needed_for(const Command& command) const;
  Standing needed_for_changes() const {
    return slot_ ? Standing::announced : Standing::established;
  }

 private:
  Links& links_;
  std::optional<Sector> slot_;
};

}  // namespace atsfs
