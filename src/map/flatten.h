// The step of flattening: a MiB of a clone's origin is copied into the clone's plane 0.
//
// That lies below every version, and nothing else writes there while the file has an origin. So a
// copy takes no lock, holds up no request, and serves the clone's snapshots too. A MiB in which
// nobody reads the origin's data stays so, since the collector keeps what hides that.
#pragma once

#include "map/content.h"

namespace atsfs {

// Whether the image or a snapshot reads any of the origin's data there. The MiB must be loaded.
bool depends_on_its_origin(JournalledMap& map, LogicalBlock logical);

// Under a Pass. It never waits for space, and may meet a dry pool. It gives up with Code::not_ready
// once `goes_on` says no. A MiB of zeros, such as one that was reserved and never written, takes no
// block.
Task<Status> copy_from_origin(ImageContext& context, JournalledMap& map, LogicalBlock logical,
                              std::function<bool()> goes_on);

// Sets the root's `is_flattening` for good, and tells the tidier. Any other file stays as it is.
Task<Status> begin_flattening(ImageContext& context, Content& clone);

}  // namespace atsfs
