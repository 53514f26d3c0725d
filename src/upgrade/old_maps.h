// The maps of format 1, which only the conversion reads. A map block held both copies of 128
// leaves, half a MiB apart, and zeros were a leaf of holes.
#pragma once

#include <functional>
#include <map>

#include "claim/session.h"
#include "layout/pages.h"

namespace atsfs::format_one {

inline constexpr uint32_t leaves_per_map_block = leaves_per_stretch / 2;

// The base has no map blocks.
struct Root : RootPage {
  static constexpr Magic magic{'R', 'O', 'O', 'T'};

  std::array<Block, 525> old_blocks{};

  static void fields(auto& codec, auto& self) {
    codec(self.file, self.size, self.live_blocks, self.discarded_blocks, self.mapped_end,
          self.written_at, self.write_count, self.last_writer, self.unclean, self.applied_tenure,
          self.applied_sequence, self.entries, self.old_blocks, self.last_writers_tenure);
  }
  bool is_valid(const Geometry& geometry) const;
};

// What one file index has in its two root pages, before, during or after the conversion.
struct Roots {
  PageAddress address;
  // The latest intact page of each format, and which copy that is.
  std::optional<Stamped<Root>> old;
  std::optional<Stamped<RootPage>> converted;
  uint8_t old_copy = 0, converted_copy = 0;
};

// Calls `visit` for each index that has an intact root page, one at a time. The old root of a file
// that has been deleted is shown with no blocks, since it owns none.
using RootsVisitor = std::function<Task<Status>(const Roots&)>;
Task<Status> for_each_file(Session& session, RootsVisitor visit);

// The leaves of one stretch, less those that are blank or lost in both copies.
Task<Result<std::map<LeafIndex, LeafPage>>> read_leaves(Session& session, const Root& root,
                                                        uint32_t stretch);

}  // namespace atsfs::format_one
