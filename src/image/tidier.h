// Works through the TidyQueue, a few files at a time, and tells peers through the heartbeat what it
// is waiting for. freeing.h has the work itself.
#pragma once

#include "image/images.h"

namespace atsfs {

class Tidier {
 public:
  Tidier(ImageContext& context, Images& images, Regions& regions);
  void start();
  // Gives the queue a moment to empty, before an unmount.
  Task<Status> finish(Duration limit);

 private:
  using Job = TidyQueue::Job;

  Task<> run();
  void update_bulletin();
  Task<> work(FileId file, Job& job);

  ImageContext& context_;
  HostSession& session_;
  TidyQueue& queue_;
  Images& images_;
  Regions& regions_;
  uint32_t running_ = 0;
};

}  // namespace atsfs
