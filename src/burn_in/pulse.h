// A load that never pauses, whatever the trials do. It reads each page before it writes that again,
// so no lost write is covered up. Its pauses, and those of the paths, are the outages.
#pragma once

#include "burn_in/member.h"
#include "burn_in/stamped_image.h"

namespace atsfs::burn_in {

class Pulse {
 public:
  static constexpr Shape shape{.pages = 1024, .in_each_block = 128};
  static constexpr Duration shortest_outage = 1s;  // each eviction may reset the LUN for less

  Pulse(EventLoop& loop, Logbook& log, Member& member, StampedImage image);

  Task<Status> start();
  // Reads all once more, unless the run is halted.
  Task<Status> stop();

 private:
  struct PathHistory {
    bool was_usable = false, was_told = false, was_in_use = false;
    std::optional<Instant> down_since;
  };

  Task<Status> beat(Handle& handle);
  Task<Status> beat_in_lane(Handle& handle, uint64_t lane);
  void note_an_answer();
  Task<> watch_paths();
  void note_outage(size_t path, Instant began, bool has_ended);

  EventLoop& loop_;
  Logbook& log_;
  Member& member_;
  StampedImage image_;
  Instant last_answer_;
  bool is_excused_ = false;  // this pause is the burn-in's own doing
  bool is_stopping_ = false, has_a_lane_failed_ = false;
  std::vector<PathHistory> paths_;
  TaskGroup tasks_{loop_};
};

}  // namespace atsfs::burn_in
