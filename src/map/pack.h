// Moves versions into a pack, and out of one. layout/packing.h has the rules.
//
// Both open versions of old epochs. So the collector must have hidden since it last dropped one, or
// a reader could lay an earlier version's records over them: see record_effect.h.
#pragma once

#include "layout/collection.h"
#include "layout/packing.h"
#include "map/journalled_map.h"

namespace atsfs {

struct Twins {
  LogicalBlock logical;
  Version source, packed;
};

// One pack, on its way to the disk.
class Pack {
 public:
  // They must fit, and outlive this.
  Pack(ImageContext& context, JournalledMap& map, std::span<const PlacedVersion> members);

  // A member that has not been read is left out.
  Task<Status> read(size_t member);
  // Under the caller's Pass: takes a block, writes it, and gives a twin to each member that is
  // unchanged. It never waits for space, and returns none without it.
  Task<Result<std::vector<Twins>>> store(std::function<bool()> goes_on);

 private:
  Task<Result<std::optional<Block>>> open_block();
  Task<Result<std::optional<Version>>> open_twin(const PlacedVersion& member, PackPlace place);

  ImageContext& context_;
  JournalledMap& map_;
  const std::span<const PlacedVersion> members_;
  std::vector<uint32_t> firsts_;  // each member's first page, and then the end
  std::vector<bool> is_read_;
  Bytes bytes_;
};

// In a step: opens a version with a block and no pages just over a packed one, and returns the fill
// that completes it. Nothing if the pool is dry.
Result<std::optional<Fill>> begin_to_unpack(ImageContext& context, JournalledMap& map,
                                            LogicalBlock logical, const Version& packed);

}  // namespace atsfs
