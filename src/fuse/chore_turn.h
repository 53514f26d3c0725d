// Keeps one read or write on the mount within the chores' window, if it has the mark of one: see
// machine/chore_mark.h. For any other request it does nothing. It belongs to the core.
//
// A read waits for its step. A write has come with its data, and may have to keep its order. So if
// there is no step at hand, it is made at once, and its answer waits for one as long as it took.
#pragma once

#include "fuse/data_request.h"
#include "share/chore_pace.h"
#include "volume/volume.h"

namespace atsfs::fuse {

bool is_a_chore(const Connection& connection, const DataRequest& request);

class ChoreTurn {
 public:
  ChoreTurn(Connection& connection, const DataRequest& request);

  uint64_t piece_bytes() const { return piece_bytes_; }  // 0 for a guest
  bool lacks_its_step() const { return volume_ && !has_had_step_; }
  // Before a read that lacks it. A fence ends the wait, and the read then fails by itself.
  Task<> wait_for_step();
  // When the request has been counted. It must not count as its image's flood.
  void end(Activity::Meter& meter, uint64_t counted_bytes, Duration took);
  // After the end of a write that lacks its step.
  Task<> make_up_for_it();

 private:
  Connection& connection_;
  std::shared_ptr<Volume> volume_;  // null for a guest
  ChorePace::Step step_{nullptr, {}};
  uint64_t piece_bytes_ = 0, step_bytes_ = 0;
  Duration took_{};
  bool has_had_step_ = false;
};

}  // namespace atsfs::fuse
