#include "tests/simulation/checkers/snapshot_history.h"

#include <algorithm>

namespace atsfs::sim {

void SnapshotHistory::check_listing(FileId file, Interval look, bool is_listed) const {
  if (when.ended > look.began) return;
  const Interval removal = removals.contains(file) ? removals.at(file) : Interval{};
  if (outcome == Outcome::not_made) {
    require(!is_listed, "P11", "file {} has snapshot {}, which had failed", file.index, name);
  } else if (outcome == Outcome::made && removal.began > look.ended) {
    require(is_listed, "P11", "file {} has lost snapshot {}", file.index, name);
  } else if (removal.began > when.ended && removal.ended < look.began) {
    require(!is_listed, "P11", "the deleted snapshot {} of file {} is back", name, file.index);
  }
}

Moment earliest_cut(const ContentHistory& content, uint64_t offset, std::span<const uint8_t> bytes,
                    Moment earliest, Moment answered) {
  constexpr uint64_t telling_bytes = 16;
  for (const Edit& edit : content.edits()) {
    // check_read() refuses a later write. Here it could only be an earlier one that begins alike.
    if (edit.when.began > answered) continue;
    const uint64_t first = std::max(edit.first, offset), last = first + telling_bytes;
    bool is_shown = edit.kind == Edit::Kind::write &&
                    last <= std::min<uint64_t>(edit.last, offset + bytes.size());
    for (uint64_t at = first; is_shown && at < last; ++at)
      is_shown = bytes[at - offset] == edit.byte_at(at);
    if (is_shown) earliest = std::max(earliest, edit.when.began);
  }
  return earliest;
}

}  // namespace atsfs::sim
