// The states of an open file on this host, the moves between them, and what each lets in. No I/O.
//
//   unleased --> loading --> reading ------------------> draining --> withdrawing --> unleased
//                        '-> tidying ----------------'                            '-> reading
//                        '-> writing --> finishing --'
#pragma once

#include <algorithm>
#include <utility>

namespace atsfs {

enum class ImageState {
  unleased,     // reads go to a view
  loading,      // a lease has been won, and its map is being read
  reading,      // under a reader lease
  tidying,      // under a background writer lease, and perhaps a reader lease too
  writing,      // under the writer lease
  finishing,    // nobody needs that any more, but changes are still running
  draining,     // the last requests end, and a writer's map is checkpointed
  withdrawing,  // the record may show the lease or not, until a compare-and-write has settled that
};

inline constexpr std::pair<ImageState, ImageState> image_moves[] = {
    {ImageState::unleased, ImageState::loading},
    {ImageState::unleased, ImageState::writing},  // a new file has no map to load
    {ImageState::loading, ImageState::reading},
    {ImageState::loading, ImageState::tidying},
    {ImageState::loading, ImageState::writing},
    {ImageState::reading, ImageState::loading},  // for a writer lease, or after a failed load
    {ImageState::reading, ImageState::draining},
    {ImageState::tidying, ImageState::loading},  // in a new tenure
    {ImageState::tidying, ImageState::writing},  // in the same one
    {ImageState::tidying, ImageState::draining},
    {ImageState::writing, ImageState::finishing},
    {ImageState::finishing, ImageState::draining},
    {ImageState::draining, ImageState::tidying},  // the checkpoint failed
    {ImageState::draining, ImageState::writing},  // likewise
    {ImageState::draining, ImageState::withdrawing},
    {ImageState::withdrawing, ImageState::unleased},
    {ImageState::withdrawing, ImageState::reading},  // a writer stays on as a reader
};

constexpr bool may_move(ImageState from, ImageState to) {
  return std::ranges::count(image_moves, std::pair(from, to)) > 0;
}

// What this host found when it loaded the file under its lease, or has done to it since.
enum class Condition {
  sound,
  orphan,      // it has no name, and is kept for its open handles
  deleted,     // only its blocks are left, for the tidier
  damaged,     // it can only be removed
  unreadable,  // the array failed a read, which may pass
  unusable,    // for any other reason, such as a record of a later version
};

constexpr bool is_usable(Condition condition) {
  return condition == Condition::sound || condition == Condition::orphan;
}

// A withdrawal can fail for as long as the array is full, but everything has been checkpointed.
constexpr bool reads_go_to_a_view(ImageState state) {
  return state == ImageState::unleased || state == ImageState::withdrawing;
}

struct Admits {
  bool reads = false, changes = false, frees = false;
};

// Only a change can wait for space. So reads and frees go on until the last has ended (P7, P9).
constexpr Admits admitted_in(ImageState state, Condition condition) {
  using enum ImageState;
  const bool is_writer = state == tidying || state == writing || state == finishing;
  return {.reads = (is_writer || state == reading) && is_usable(condition),
          .changes = state == writing && is_usable(condition),
          .frees = is_writer && (is_usable(condition) || condition == Condition::deleted)};
}

}  // namespace atsfs
