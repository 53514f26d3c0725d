// Gives discarded blocks back to their regions, and deleted files' indexes back to the table.
//
// The order is what keeps P2 and P6: the map that shows a block as discarded is checkpointed; then
// reuse_count is raised, for readers with no lease; then, owning both the lease and the region, one
// record takes the block from the one to the other.
#pragma once

#include "image/free_batch.h"

namespace atsfs {

enum class Tidied {
  done,
  more,     // it can go on at once
  blocked,  // by regions or a lease that other hosts have
  later,    // what is left can get no space back for now
};

// Brings the job's count up to date, if this host has the file's map.
void count_pending_blocks(Image& image, TidyQueue::Job& job);

// One turn at one file. `job` carries the position from turn to turn.
Task<Result<Tidied>> tidy_once(std::shared_ptr<Image> image, Freeing& freeing, TidyQueue::Job& job);

}  // namespace atsfs
