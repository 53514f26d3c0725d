// The used space is the sum of the slots' shares, so a damaged slot leaves it unknown. The regions
// know it too, as of each host's last checkpoint, but it takes far longer to read them.
#pragma once

#include <map>
#include <optional>

#include "check/reading/reader.h"
#include "cluster/heartbeat.h"

namespace atsfs::mend {

// What `df` says: the sum of the slots, or while that is unknown a count of the regions.
class UsedSpace {
 public:
  UsedSpace(HostSession& session, Registry& registry, Heartbeat& heartbeat)
      : session_(session), registry_(registry), heartbeat_(heartbeat) {}

  uint64_t blocks() const;
  bool is_known() const;        // not if a region is damaged too
  Task<Status> count_if_due();  // as the mount ends, and after each tick

 private:
  bool is_in_doubt() const;
  Task<Status> look_for_a_bad_region();
  Task<Result<bool>> is_region_still_bad();

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  std::vector<Peer> at_the_count_;  // empty if there is no count
  int64_t counted_ = 0;
  std::optional<Sector> bad_region_;
};

// Corrects what the damaged slots are to become, so that the sum is right before and after their
// replays. The first takes up any difference that the running hosts' own changes cannot explain.
Task<Status> restore_lost_share(const check::Reader& reader, Registry& registry,
                                std::map<SlotIndex, SlotRecord>& verdicts);

// In its place, if the regions cannot be counted: see uncounted_blocks.
void mark_as_uncounted(const Registry& registry, std::map<SlotIndex, SlotRecord>& verdicts);
bool awaits_a_recount(const HostSession& session, const Registry& registry, Heartbeat& heartbeat);

}  // namespace atsfs::mend
