// Where `format` and `qualify` show that they are at work on a LUN. Each writes its own sector
// before it reads the other's, so at least one of them sees the other.
#pragma once

#include <string_view>

#include "layout/geometry.h"

namespace atsfs {

// After the events of any shape. It holds the new volume's superblock, and zeros once that is done.
inline constexpr Sector format_mark_address{block_sectors - page_sectors};

inline constexpr std::string_view trial_tag_words = "atsfs qualify is testing this LUN";
constexpr Sector trial_tag_address(uint64_t lun_sectors) {
  return {round_down(lun_sectors / 2, block_sectors) - 1};
}

}  // namespace atsfs
