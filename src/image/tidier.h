// Works through the TidyQueue, a few files at a time, and tells peers through the heartbeat what it
// is waiting for. freeing.h has the work itself.
#pragma once

#include "image/freeing.h"
#include "image/images.h"

namespace atsfs {

class Tidier {
 public:
  Tidier(ImageContext& context, Images& images, Regions& regions, ChorePace& pace);
  void start();
  // Gives the queue a moment to empty, before an unmount.
  Task<Status> finish(Duration limit);

 private:
  using Job = TidyQueue::Job;

  uint32_t& places(bool is_large) { return is_large ? large_places_ : small_places_; }
  Task<> run();
  void update_bulletin();
  Task<> work(FileId file, Job& job);

  ImageContext& context_;
  HostSession& session_;
  TidyQueue& queue_;
  Images& images_;
  Freeing freeing_;
  // Places that are left. Many large jobs at once have more blocks in each region to share a visit.
  uint32_t small_places_ = 8, large_places_ = 32;
};

}  // namespace atsfs
