// What the collector has to do in one MiB: all of its fills first, and then its drops. Pure
// functions, over judge_version().
#pragma once

#include "layout/versions.h"

namespace atsfs {

struct Fill {
  Version source, target;
  PageMask pages;

  bool needs_a_block() const { return source.entry.is_live() && !target.entry.is_live(); }
};

// Without a block to spare, data goes to the newest version that has one. So no space is needed to
// get space back.
std::optional<Fill> next_fill(const Versions& versions, const Viewers& viewers,
                              bool has_a_block_to_spare);

// It leaves out the block that the image has taken for its next write.
Versions garbage_among(const Versions& versions, const Viewers& viewers);

struct Backlog {
  uint64_t blocks = 0;  // that would come back
  // False if all that is left is zeros over nothing, which cost no block and mislead nobody.
  bool has_work = false;

  Backlog& operator+=(const Backlog& other) {
    blocks += other.blocks;
    has_work |= other.has_work;
    return *this;
  }
};

Backlog backlog_of(Versions versions, const Viewers& viewers);

}  // namespace atsfs
