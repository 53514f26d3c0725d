// The last 2% of a volume are kept for guests' writes, since an overwrite under a snapshot needs
// space. New snapshots get none of it. Nor do reservations, once the volume has had a snapshot: an
// extended attribute of the root directory says so, which only a large or late reservation reads.
//
// Other hosts' use is known a heartbeat or two late. Code::no_space says that nothing is being
// freed.
#pragma once

#include "map/content.h"

namespace atsfs {

// For work in the background, which tries again later. It does not wait for frees.
Status check_headroom(ImageContext& context, uint64_t blocks);
// For snapshots whose tables take so many blocks.
Task<Status> make_room_for_snapshots(ImageContext& context, uint64_t blocks);
// Content::reserve() for fallocate. A guest's write of zeros is a write, and does not come here.
Task<Status> reserve_within_headroom(ImageContext& context, Content& file, uint64_t offset,
                                     uint64_t length, bool keep_size);

}  // namespace atsfs
