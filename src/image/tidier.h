// Gives discarded blocks back to their regions, and deleted files' indexes back to the table.
//
// The order is what keeps P2 and P6: the map that shows a block as discarded is checkpointed; then
// reuse_count is raised, for readers with no lease; then, owning both the lease and the region, one
// record takes the block from the one to the other.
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
  enum class Outcome {
    done,
    more,     // it can go on at once
    blocked,  // by regions or a lease that other hosts have
  };

  Task<> run();
  void update_bulletin();
  Task<> work(FileId file, Job& job);
  Task<Result<Outcome>> take_turn(FileId file, Job& job);
  Task<Result<Outcome>> tidy(Image& image, Image::Spell spell, Job& job);
  Task<Status> free_batch(Image& image, Tenure tenure, size_t limit, Job& job);
  Task<Status> free_in_region(Image& image, Tenure tenure, std::span<const Discarded> blocks,
                              Job& job);
  Task<Result<Outcome>> remove_orphan(Image& image, Job& job);
  Task<Result<RegionPointer>> borrow(Block block, Job& job);

  ImageContext& context_;
  Session& session_;
  TidyQueue& queue_;
  Images& images_;
  Regions& regions_;
  uint32_t running_ = 0;
};

}  // namespace atsfs
