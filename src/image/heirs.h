// Keeps a deleted snapshot for as long as it has an *heir*: a file in use whose lease names it as
// its origin. It is a part of the tidier, and spec/clone.pml has the argument.
//
// A snapshot that is closing in both copies of the table gets no new clone. So one walk through the
// file table is enough. It rests at each heir, and at each lease that cannot be read, until that
// has gone. The root's `collection_due` stays set meanwhile, so a sweep finds the work again.
#pragma once

#include "image/free_batch.h"

namespace atsfs {

// Takes the job's walks as far as they go now. It needs no lease.
Task<Status> look_for_heirs(ImageContext& context, ChorePace& pace, FileId file,
                            TidyQueue::Job& job);
bool has_a_finished_walk(const ImageContext& context, const TidyQueue::Job& job);

// Under a Pass: removes the closing snapshots whose walks have ended, and gives each other one a
// walk. True if one of those has yet to set out.
Task<Result<bool>> review_closing_snapshots(ImageContext& context, Content& file,
                                            TidyQueue::Job& job);

enum class Estate {
  unclaimed,   // all of it can be freed
  unsearched,  // a walk has yet to set out
  kept,        // what its closing snapshots see must stay
  kept_whole,  // it has an heir, and its table cannot be read
};

// The same for a deleted file, whose plain snapshots go, and whose clonable ones close.
Task<Result<Estate>> review_estate(ImageContext& context, Content& file, TidyQueue::Job& job);

// After a lease has ceased to name that origin. Whichever host has the origin's file looks soon.
void note_heir_is_gone(ImageContext& context, CloneOrigin origin);

}  // namespace atsfs
