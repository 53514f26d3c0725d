// Makes a clone independent of its origin. It is a part of the tidier, so whichever host holds the
// file goes on with it, at the pace of freeing. It saves nothing but the root's `is_flattening`.
//
// The end is: checkpoint the copies, clear the root's origin, checkpoint, raise reuse_count,
// outwait this host's older requests, and clear the lease's origin. See spec/clone.pml.
//
// Others may have cached leaves that lead to the origin. So the end waits while the file has a
// snapshot that clones may read, and the lease's origin stays while another host has a reader
// lease.
#pragma once

#include "image/freeing.h"

namespace atsfs {

// One turn at a file whose root says `is_flattening`. Others may be waiting for a brief one to end.
Task<Result<Tidied>> flatten(Image& image, TidyTurn& turn, Freeing& freeing, TidyQueue::Job& job,
                             ChorePace::Step step, bool is_brief);

}  // namespace atsfs
