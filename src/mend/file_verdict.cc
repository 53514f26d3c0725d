#include "mend/file_verdict.h"

#include "base/hooks.h"
#include "names/name_rules.h"

namespace atsfs::mend {
namespace {

// Beyond any tenure or generation that has left no trace.
constexpr uint32_t unseen = 1024;
// As after a repair: nobody knows who has held the file, so no guest from before is resumed.
constexpr HostTag tag_of_a_mender{1};

const RootPage* root_of(const FileEvidence& evidence, uint32_t generation) {
  const bool is_its = evidence.root && evidence.root->file.generation == generation;
  return is_its ? &*evidence.root : nullptr;
}

bool has_blocks(const RootPage* root) {
  return root && (root->live_blocks > 0 || root->discarded_blocks > 0 ||
                  root->map_block_count() + root->index_block_count() > 0);
}

bool is_released(const LeaseRecord& lease) { return !lease.writer && !lease.is_abandoned; }

void take_tickets(LeaseRecord& lease, const LeaseRecord& from) {
  lease.ticket = from.ticket;
  lease.links = from.links;
  lease.good = from.good;
  lease.good_since = from.good_since;
  lease.shared = from.shared;
}

// What an old copy still proves. The root page shows every later tenure that has written, but not
// what the copy's own writer went on to do.
LeaseRecord borne_out(const LeaseRecord& old, Tenure written_in) {
  LeaseRecord lease = old;
  if (written_in > old.tenure) {
    return {.generation = old.generation,
            .in_use = true,
            .last_holder = tag_of_a_mender,
            .handoffs = old.handoffs + unseen};
  }
  if (!is_released(old)) {
    lease.ticket = {};
    lease.links = {};
    lease.good_since = std::min(old.good_since, Tenure{old.tenure.value - 1});
    lease.handoffs += unseen;
  }
  lease.is_asked_for = false;
  lease.origin = {};  // the root page says
  return lease;
}

}  // namespace

Stamped<LeaseRecord> join_copies(const Stamped<LeaseRecord>& first,
                                 const Stamped<LeaseRecord>& second) {
  const bool is_second_later = second.stamp.version > first.stamp.version;
  Stamped<LeaseRecord> joined = is_second_later ? second : first;
  LeaseRecord& lease = joined.record;
  const LeaseRecord& other = (is_second_later ? first : second).record;
  if (other.in_use && other.generation == lease.generation && other.tenure == lease.tenure &&
      is_released(other) && !lease.writer && std::exchange(lease.is_abandoned, false))
    take_tickets(lease, other);
  return joined;
}

std::optional<InodeRecord> inode_after(const FileEvidence& evidence, const Geometry& geometry) {
  const auto& [index, lease, copy, entries, root, last_generation, old_lease] = evidence;
  if (index == root_directory.index) return copy;
  if (lease && !lease->in_use) return InodeRecord{.generation = lease->generation};

  const bool is_current =
      copy && (lease ? copy->generation == lease->generation : copy->generation >= last_generation);
  auto is_its_name = [&](const NameEntry& entry) {
    return bears(geometry, *copy, {copy->parent, entry.hash});
  };
  if (is_current && (copy->linked ? std::ranges::any_of(entries, is_its_name) : entries.empty()))
    return copy;
  if (entries.empty() && !has_blocks(root_of(evidence, evidence.generation())))
    return InodeRecord{.generation = copy && !lease ? copy->generation : 0};
  return std::nullopt;
}

LeaseRecord lease_after(const FileEvidence& evidence, const std::optional<InodeRecord>& inode,
                        uint32_t random) {
  ATSFS_ASSERT(evidence.lease || inode);
  const uint32_t generation =
      evidence.lease ? evidence.lease->generation
                     : std::max(inode->generation, inode->linked ? 0 : evidence.last_generation);
  const RootPage* root = root_of(evidence, generation);
  Tenure tenure = evidence.lease ? evidence.lease->tenure : Tenure{};
  if (evidence.old_lease) tenure = std::max(tenure, evidence.old_lease->tenure);
  if (evidence.root)
    tenure = std::max({tenure, evidence.root->applied_tenure, evidence.root->last_writers_tenure});
  tenure = tenure + unseen;

  LeaseRecord lease{.generation = generation, .in_use = true};
  if (evidence.lease) {
    lease = *evidence.lease;
  } else if (inode->linked || has_blocks(root)) {
    lease.last_holder = tag_of_a_mender;
    const std::optional<LeaseRecord>& old = evidence.old_lease;
    if (old && old->in_use && old->generation == generation && guard("old_lease_is_a_witness"))
      lease = borne_out(*old, root ? root->last_writers_tenure : Tenure{});
    lease.last_held_in = tenure;
    lease.earlier_hold = {tag_of_a_mender, tenure};
  } else {
    return {.generation = generation + unseen, .tenure = tenure};
  }
  // Also if a holder remembers the lease from before it made the file a clone.
  if (root && root->has_origin()) lease.origin = root->origin;
  if (lease.writer && !lease.background) lease.is_abandoned = false;
  if (!lease.writer) {
    lease.tenure = tenure;
    lease.background = false;
    lease.tidy_due =
        root && (root->discarded_blocks > 0 || root->collection_due || root->is_flattening);
  }
  lease.has_root |= root != nullptr;
  lease.reuse_count += random % (uint32_t(1) << 31) + unseen;  // so that every view is read again
  return lease;
}

}  // namespace atsfs::mend
