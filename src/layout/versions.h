// The versions of one MiB, and all that follows from them and their viewers: what a read returns,
// what differs between two snapshots, and what the collector may do. Pure functions.
#pragma once

#include <span>

#include "layout/planes.h"
#include "layout/sight.h"

namespace atsfs {

struct Version : WideEntry {
  Plane plane;

  // A live entry of plane 0 counts as epoch 0, with every page.
  static Version in_plane_0(MapEntry live) { return {{live, {}, PageMask::whole()}, {}}; }

  bool operator==(const Version&) const = default;
};

using Versions = std::vector<Version>;  // newest first

// Null if it sees none.
const Version* newest_seen(const Versions& versions, const Sight& sight);

// Whether it sees a version with data, with any mask, that no newer MiB of zeros hides. In a clone,
// all versions may lie on a block of the origin's.
bool sees_a_block(const Versions& versions, const Sight& sight, bool lies_on_a_block = false);

// Where a run of pages comes from.
struct PageSource {
  enum class Kind {
    block,
    zeros,
    origin,  // no version has them, so they are zeros unless the file is a clone
  };

  PageRun pages;
  Kind kind;
  Block block{};
  uint32_t zeros_from = block_bytes;  // the byte of the MiB at which a clone's origin ends
  int32_t shift = 0;                  // by how many pages they lie further on in the block
};

// Takes each page from the newest version that has it and that `sight` sees. In order of pages.
std::vector<PageSource> resolve(const Versions& versions, const Sight& sight, PageRun pages);

struct ChangedPages {
  PageMask all;
  PageMask zeros;  // those of them that are known to read as zeros for `to`
};

// Every page that may differ between two viewers of one file.
ChangedPages changes_between(const Versions& versions, const Sight& from, const Sight& to,
                             bool has_origin);

// The collector's next step for one version.
struct Collection {
  enum class Kind {
    keep,
    drop,
    fill,  // copy `pages` from it into `target`, after which nobody reads from it
  };

  Kind kind;
  Version target{};
  PageMask pages{};
};

// A version with a discarded block is kept until the tidier has freed that.
Collection judge_version(const Versions& versions, const Version& version, const Viewers& viewers);

}  // namespace atsfs
