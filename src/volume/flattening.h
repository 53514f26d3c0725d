// How far a clone has been flattened, as any host can tell from its last checkpoint.
// image/flattener.h does the work, and Snapshots::flatten() sets it going.
#pragma once

#include "base/files.h"
#include "base/result.h"
#include "base/task.h"

namespace atsfs {

struct ImageContext;

struct FlatteningProgress {
  enum class State {
    not_begun,
    copying,
    awaits_readers,  // it is flat, but its origin stays while another host has a reader lease
    flat,            // or it never was a clone
  };

  State state = State::flat;
  uint64_t position = 0, size = 0;
  uint64_t own_bytes = 0;
  bool may_have_clones = false;  // of a deleted snapshot, and then its end waits for them
};

// `position` is that of an earlier answer, or 0. It fails if only an operator can help the
// flattening on: the volume or a quota is full, or one of its snapshots has been cloned.
Task<Result<FlatteningProgress>> look_at_flattening(ImageContext& context, FileId file,
                                                    uint64_t position);

}  // namespace atsfs
