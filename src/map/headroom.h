// The last 2% of a volume are kept for guests' writes, since an overwrite under a snapshot needs
// space. New snapshots and reservations get none of it.
#pragma once

#include "map/context.h"

namespace atsfs {

// Returns once so many blocks can be taken without that. Other hosts' use is known a heartbeat or
// two late. Code::no_space only if nothing is being freed.
inline Task<Status> wait_for_headroom(ImageContext& context, uint64_t blocks, Duration wait) {
  constexpr uint64_t percent_kept = 2;
  const uint64_t kept = context.geometry().data_blocks() * percent_kept / 100;
  const Status fits = co_await context.pool.wait_until_free(blocks + kept, context.deadline(wait));
  if (!failed_with(fits, Code::no_space)) co_return fits;
  co_return fail(Code::no_space,
                 "the volume is too full, and its last {}% are kept for writes; delete something, "
                 "or grow it",
                 percent_kept);
}

}  // namespace atsfs
