// One sector, just before the middle of the LUN, by which a trial keeps others out while its window
// holds test patterns. Keys cannot do that: an array may have none, and `force` removes them.
//
// - The window's content is read after the tag is set, and put back before the tag is taken off.
// - A trial that takes the place of a silent one uses the other of two windows. So one that was
//   only stalled still puts the right content back.
#pragma once

#include "qualify/trial.h"

namespace atsfs::qualify {

class Tag {
 public:
  static Task<Result<Tag>> read(Trial& trial);
  static Sector address(const Trial& trial);
  static Extent window(const Trial& trial, bool is_the_other);

  bool was_taken() const;  // by another trial, when it was read
  bool was_blank() const { return is_all_zeros(found_); }
  bool has_the_other_window() const;
  bool was_set() const { return was_set_; }  // although another trial may have replaced it since

  // Code::busy if another trial came first. A LUN that takes no write needs no tag.
  Task<Status> set(Trial& trial);
  // None if that path cannot read it.
  Task<std::optional<bool>> is_seen_by(Trial& trial, Initiator& initiator) const;
  Task<Status> take_off(Trial& trial) const;
  // From a LUN that has become somebody else's, so that no write of theirs is lost.
  Task<> withdraw(Trial& trial);

 private:
  SectorBytes found_{}, ours_{};
  bool was_set_ = false;
};

// Code::busy if the keys or the windows change within some seconds, as a running trial's do.
Task<Status> require_no_running_trial(Trial& trial);

}  // namespace atsfs::qualify
