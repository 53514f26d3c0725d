#include "check/repair/planners.h"
#include "layout/caps.h"
#include "layout/lost_xattrs.h"
#include "layout/policy.h"

namespace atsfs::check {
namespace {

// A new lease does not know who has held the file, or the file has lost data. So the repair counts
// as a holder, and no guest from before it is resumed.
constexpr HostTag tag_of_a_repair{1};

// A damaged slot starts again from the last life that its journal shows.
uint32_t number_after_repair(const Wreck& wreck, SlotIndex index) {
  if (const SlotRecord* slot = wreck.registry.slot(index)) return slot->number;
  auto journal = wreck.journals.find(index);
  return journal == wreck.journals.end() ? 0 : journal->second.host.number;
}

// Such a claim would come to life with a later incarnation.
bool is_from_the_future(const Wreck& wreck, Incarnation owner) {
  return owner.number > number_after_repair(wreck, owner.slot);
}

// So would these, since a destroyed slot's numbers may be used again.
bool has_a_lost_successor(const Wreck& wreck, const LeaseRecord& lease) {
  return !wreck.registry.slot(lease.successor.slot) && is_from_the_future(wreck, lease.successor);
}

bool drop_lost_readers(const Wreck& wreck, LeaseRecord& lease) {
  bool has_dropped = false;
  for (SlotIndex index; index.value < wreck.geometry().host_slots; ++index) {
    if (!wreck.registry.slot(index))
      has_dropped |= std::exchange(lease.readers[index.value], 0) != 0;
  }
  return has_dropped;
}

// Guests that outlive the repair compare these with what they once saw. No ticket is kept.
void keep_counters(const LeaseRecord& old, LeaseRecord& next) {
  next.reuse_count = old.reuse_count;
  next.handoffs = old.handoffs;
  next.is_protected = old.is_protected;
  next.last_sharing = old.last_sharing;
  next.padding = old.padding;
  next.more_padding = old.more_padding;
}

void plan_lease(const Wreck& wreck, const FileFate& file, Plan& plan) {
  const FileIndex index = file.id.index;
  Found<LeaseRecord> old = wreck.catalog.at(index).lease;
  // Before its pages are healed, or a repair that is cut off would forget the loss.
  if (file.lost_data && !file.is_deleted && old && old->record.in_use && !old->record.damaged) {
    old->record.damaged = true;
    plan.put(Stage::outranked, old->record, wreck.geometry().lease(index), old);
    ++old->stamp.version;
  }
  if (file.is_deleted) {
    plan.say("finish deleting {}", file.path);
  } else if (old && old->record.in_use && old->record.generation == file.id.generation &&
             !old->record.damaged && !is_from_the_future(wreck, old->record.writer) &&
             !has_a_lost_successor(wreck, old->record)) {
    LeaseRecord amended = old->record;
    const bool gains_a_root = file.has_root && !std::exchange(amended.has_root, true);
    const bool loses_readers = drop_lost_readers(wreck, amended);
    if (gains_a_root) plan.say("record in the lease of {} that it has a root page", file.path);
    if (loses_readers) plan.say("clear the readers of {} whose slots are lost", file.path);
    const bool had_another_origin = std::exchange(amended.origin, file.origin) != file.origin;
    if (had_another_origin) plan.say("correct the origin in the lease of {}", file.path);
    if (!gains_a_root && !loses_readers && !had_another_origin) return;
    return plan.put(Stage::claims, amended, wreck.geometry().lease(index), old);
  } else {
    plan.say("write a new lease for {}", file.path);
    if (!old && file.has_content && file.protected_since == 0)
      plan.say("end the protection of {}, if it had any; repeat 'atsfs protect'", file.path);
  }
  // A new generation makes a deleted file's other records count as blank.
  LeaseRecord lease{.generation = file.id.generation + file.is_deleted,
                    .in_use = !file.is_deleted,
                    .tenure = file.tenure + 1,
                    .tidy_due = file.needs_tidying,
                    .has_root = file.has_root,
                    .origin = file.origin};
  if (!file.is_deleted) {
    lease.last_holder = tag_of_a_repair;
    lease.last_held_in = lease.tenure;
    if (old && old->record.generation == lease.generation) {
      keep_counters(old->record, lease);
    } else if (file.protected_since != 0 && file.needs_a_name()) {
      plan.say("protect {}, as it once was; 'atsfs unprotect' ends that", file.path);
      lease.is_protected = true;
      old = Stamped<LeaseRecord>{{}, {file.protected_since}};
    }
  }
  plan.put(Stage::claims, lease, wreck.geometry().lease(index), old);
}

void plan_free_files(const Wreck& wreck, const Fates& fates, Plan& plan) {
  for (const auto& [index, entry] : wreck.catalog.files()) {
    auto fate = fates.find(index);
    if (fate != fates.end() && fate->second.needs_a_name()) continue;
    if (entry.inode && (fate == fates.end() || !entry.inode->record.linked)) continue;
    plan.say("clear the inode of file {}", index);
    const InodeRecord inode{.generation = wreck.catalog.id_of(index).generation};
    // Before the buckets go, which are all that says that a rename has replaced it.
    plan.put(Stage::outranked, inode, wreck.geometry().inode(index), entry.inode);
  }
}

// Even one bad copy, since the first write of the next file may be torn in the other.
Task<Status> clear_unused_roots(const Wreck& wreck, const Fates& fates, Plan& plan) {
  size_t cleared = 0;
  for (int copy = 0; copy < 2; ++copy) {
    CO_ASSIGN(const auto spoilt, co_await find_spoilt_roots(wreck.reader, copy));
    for (FileIndex index : spoilt) {
      if (fates.contains(index) && !fates.at(index).is_deleted) continue;
      cleared += plan.blank(root_address(wreck.geometry(), index).copies[copy]);
    }
  }
  if (cleared > 0) plan.say("clear {} damaged root pages that no file uses", cleared);
  co_return ok();
}

template <typename R>
Task<Status> clear_damaged(const Wreck& wreck, Extent table, Plan& plan,
                           std::function<R(Sector)> replacement) {
  size_t cleared = 0;
  Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    const Found<R> found = decode<R>(bytes, wreck.geometry(), address);
    if (found) return;
    plan.put(Stage::claims, replacement(address), address, found);
    ++cleared;
  };
  CO_TRY(co_await wreck.reader.scan(table, visit));
  if (cleared > 0) plan.say("clear {} of the kind '{}'; what they held is lost", cleared, R::title);
  co_return ok();
}

XattrRecord replace_xattrs(const Wreck& wreck, const Fates& fates, Plan& plan, Sector address) {
  const Geometry& geometry = wreck.geometry();
  const auto found =
      fates.find({uint32_t((address - geometry.xattr_table) / xattr_sectors_per_file)});
  if (found == fates.end() || !found->second.needs_a_name()) return {};
  const FileFate& file = found->second;
  const bool is_directory = !file.inode || file.inode->kind == FileKind::directory;
  if (is_directory && address == xattr_address(geometry, file.id.index, quota_xattr))
    plan.say("drop the quota of {}, if it had one; repeat 'atsfs quota'", file.path);
  if (address == xattr_address(geometry, file.id.index, caps_xattr))
    plan.say("drop the limits of {}, if it had any; repeat 'atsfs limit'", file.path);
  return in_place_of_lost_xattrs(geometry, address);
}

Task<Status> plan_regions(const Wreck& wreck, const BlockSet& used, Plan& plan) {
  const Geometry& geometry = wreck.geometry();
  uint64_t rewritten = 0;
  Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    const Found<RegionRecord> old = decode<RegionRecord>(bytes, geometry, address);
    const RegionIndex index{uint32_t(address - geometry.region_table)};
    const RegionRecord region{.tenure = old ? old->record.tenure + 1 : Tenure{1},
                              .used = used.bitmap_of(geometry, index)};
    if (old && old->record.used == region.used && !is_from_the_future(wreck, old->record.owner)) {
      return;
    }
    plan.put(Stage::claims, region, address, old);
    ++rewritten;
  };
  CO_TRY(co_await wreck.reader.scan(all_regions(geometry), visit));
  if (rewritten > 0) {
    plan.say("rebuild {} of the region records from the maps, leaving {} in use", rewritten,
             format_size(used.count() * block_bytes));
  }
  co_return ok();
}

void plan_slots(const Wreck& wreck, uint64_t used_blocks, Plan& plan) {
  const Registry& registry = wreck.registry;
  // Only the sum matters, so the first slot takes up the difference.
  uint64_t rest = used_blocks;
  for (uint16_t position = registry.slots.size(); position-- > 0;) {
    const SlotIndex index{position};
    const SlotRecord* old = registry.slot(index);
    SlotRecord slot = old ? *old : SlotRecord{.number = number_after_repair(wreck, index)};
    const int64_t used = position == 0 ? rest : slot.bulletin.used;
    rest -= used;
    if (!old) {
      plan.say("write host slot {} again", index);
      slot.state = slot.number == 0 ? SlotState::empty : SlotState::left;
    } else if (!old->is_reusable()) {
      plan.say("fence the dead host {}, apply its journal, and free its slot", old->name);
      const auto journal = wreck.journals.find(index);
      const auto ruined =
          journal == wreck.journals.end() ? std::nullopt : journal->second.ruined_end;
      if (ruined && *ruined < old->bulletin.filled_end)
        plan.say("go on although {}", describe_ruined_end(old->name));
      slot.state = SlotState::recovered;
      slot.drained = true;
    } else if (used != old->bulletin.used) {
      plan.say("correct the count of used space");
    } else {
      continue;
    }
    slot.bulletin = {.used_at_tail = used, .used = used};
    plan.put(Stage::slots, slot, wreck.geometry().slot(index), registry.slots[position]);
  }
}

}  // namespace

Task<Status> plan_claims(const Wreck& wreck, const Fates& fates, const BlockSet& used, Plan& plan) {
  const Geometry& geometry = wreck.geometry();
  for (const auto& [index, file] : fates) plan_lease(wreck, file, plan);
  plan_free_files(wreck, fates, plan);
  CO_TRY(co_await clear_unused_roots(wreck, fates, plan));
  CO_TRY(co_await clear_damaged<EventRecord>(wreck, all_events(geometry), plan,
                                             [](Sector) { return EventRecord{}; }));
  CO_TRY(co_await clear_damaged<XattrRecord>(
      wreck, all_xattrs(geometry), plan,
      [&](Sector address) { return replace_xattrs(wreck, fates, plan, address); }));
  CO_TRY(co_await plan_regions(wreck, used, plan));
  plan_slots(wreck, used.count(), plan);
  co_return ok();
}

}  // namespace atsfs::check
