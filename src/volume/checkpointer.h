// Writes changed maps and regions to their places, so that the journal's tail can move on.
//
// The tail passes a record only when both the map and the region that it changed are on the disk.
#pragma once

#include "image/images.h"

namespace atsfs {

class Checkpointer {
 public:
  Checkpointer(ImageContext& context, Images& images, Regions& regions);
  // From now on about once a second, and sooner when the journal or the map cache fills.
  void start();

  Task<Status> checkpoint();
  uint64_t completed() const { return completed_; }  // of those that had records to pass

 private:
  Task<> run();

  HostSession& session_;
  Heartbeat& heartbeat_;
  Journal& journal_;
  Promises& promises_;
  Images& images_;
  Regions& regions_;
  Semaphore one_at_a_time_;
  uint64_t completed_ = 0;
};

}  // namespace atsfs
