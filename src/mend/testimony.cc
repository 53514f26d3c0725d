#include "mend/testimony.h"

#include "base/hooks.h"
#include "locks/roster.h"
#include "mend/file_verdict.h"

namespace atsfs::mend {
namespace {

template <typename R>
bool add_copy(Stamped<R>& draft, const Stamped<R>& ours) {
  if (ours.stamp.version <= draft.stamp.version) return false;
  draft = ours;
  return true;
}

// The latest copy gives all but the holders, of which each names only itself.
bool add_hold(Stamped<LeaseRecord>& draft, const Stamped<LeaseRecord>& ours, Incarnation self) {
  const Stamped<LeaseRecord> before = draft;
  const bool is_latest = ours.stamp.version > draft.stamp.version;
  draft = join_copies(before, ours);
  LeaseRecord& next = draft.record;
  if (next.generation != ours.record.generation) return false;
  const LeaseRecord others =
      before.record.generation == next.generation ? before.record : LeaseRecord{};
  next.readers = others.readers;
  if (ours.record.readers[self.slot.value] == reader_mark(self.number))
    next.readers[self.slot.value] = reader_mark(self.number);
  next.writer = ours.record.writer == self && (is_latest || !others.writer) ? self : others.writer;
  return is_latest || next != before.record;
}

Result<bool> add_locks(Stamped<LockRecord>& draft, const LockRecord& ours, Incarnation self) {
  if (draft.record.generation > ours.generation) return false;
  Roster roster(draft.record.generation == ours.generation ? draft.record : LockRecord{});
  const Holdings held = Roster(ours).held_by(self);
  if (roster.held_by(self) == held) return false;
  roster.put({self, held});
  const auto next = roster.to_record(ours.generation);
  if (!next) return fail(Code::too_large, "the locks of a file do not fit in their record");
  draft.record = *next;
  return true;
}

Result<bool> add_names(Stamped<BucketRecord>& draft, const BucketRecord& ours) {
  BucketRecord& next = draft.record;
  if (next.generation > ours.generation) return false;
  if (next.generation < ours.generation) next = {ours.generation};
  const size_t before = next.entries.size();
  for (const NameEntry& entry : ours.entries) {
    const auto known = std::ranges::find(next.entries, entry.hash, &NameEntry::hash);
    if (known == next.entries.end()) {
      next.entries.push_back(entry);
    } else if (*known != entry) {
      return fail(Code::damaged, "two hosts have locked one name");
    }
  }
  if (next.entries.size() > bucket_capacity) return fail(Code::damaged, "a bucket is overfull");
  return next.entries.size() != before;
}

Task<Status> testify_at(HostSession& session, const Registry& registry,
                        const Recollection& recollection, Drafts& drafts, Sector address) {
  const Incarnation self = session.self();
  const Geometry& geometry = session.geometry();
  if (kind_at(geometry, address) == Kind::slots) {
    const Peer& peer = registry.peer({uint16_t(address - geometry.slot_table)});
    const Stamped<SlotRecord> copy{peer.record, {peer.version}};
    co_return co_await drafts.amend<SlotRecord>(address,
                                                [&](auto& draft) { return add_copy(draft, copy); });
  }
  if (const auto* inode = recollection.inode(address)) {
    const Stamped<InodeRecord> copy = *inode;
    co_return co_await drafts.amend<InodeRecord>(
        address, [&](auto& draft) { return add_copy(draft, copy); });
  }
  for (const auto recall : {&Recollection::release, &Recollection::lease}) {
    const Stamped<LeaseRecord>* lease = (recollection.*recall)(address);
    if (!lease) continue;
    const Stamped<LeaseRecord> copy = *lease;
    CO_TRY(co_await drafts.amend<LeaseRecord>(
        address, [&](auto& draft) { return add_hold(draft, copy, self); }));
    if (!drafts.has(address)) co_return ok();
  }
  if (!guard("holder_testifies")) co_return ok();
  if (const auto region = recollection.claim<RegionRecord>(address))
    co_return co_await drafts.finish(address, region->record, region->stamp.version);
  if (const auto lease = recollection.claim<LeaseRecord>(address)) {
    co_return co_await drafts.amend<LeaseRecord>(
        address, [&](auto& draft) { return add_hold(draft, *lease, self); });
  }
  if (const auto locks = recollection.claim<LockRecord>(address)) {
    co_return co_await drafts.amend<LockRecord>(
        address, [&](auto& draft) { return add_locks(draft, locks->record, self); });
  }
  if (const auto bucket = recollection.claim<BucketRecord>(address)) {
    co_return co_await drafts.amend<BucketRecord>(
        address, [&](auto& draft) { return add_names(draft, bucket->record); });
  }
  co_return ok();
}

}  // namespace

Task<Status> testify(HostSession& session, const Registry& registry,
                     const Recollection& recollection, Drafts& drafts) {
  for (Sector address : std::vector(drafts.addresses())) {
    if (drafts.has(address))
      CO_TRY(co_await testify_at(session, registry, recollection, drafts, address));
  }
  co_return ok();
}

}  // namespace atsfs::mend
