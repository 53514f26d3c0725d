#include <set>

#include "check/reading/maps.h"
#include "check/reading/name_index.h"
#include "layout/former_hosts.h"
#include "lease/lasting_holds.h"
#include "locks/roster.h"
#include "mend/rebuild.h"

namespace atsfs::mend {
namespace {

// The inodes are read before the other buckets, and again after them. A name that they have both
// times and that no other bucket has belongs in a damaged one. One that is changing is locked, and
// its holder has put its entry into the draft.
struct Names {
  check::Catalog before;
  check::NameIndex index;
  check::Catalog after;
};

// A file that is made between two reads looks damaged, since its inode is ahead of its lease.
Task<Status> require_sound(const check::Reader& reader, FileIndex index,
                           const check::CatalogEntry& file) {
  if (!file.is_damaged()) co_return ok();
  CO_ASSIGN(const auto now,
            co_await read_record<LeaseRecord>(reader, reader.geometry().lease(index)));
  const bool has_changed = now && file.lease && now->stamp.version != file.lease->stamp.version;
  co_return fail(has_changed && guard("new_file_is_no_damage") ? disturbed() : more_is_damaged());
}

Task<Result<check::Catalog>> read_whole_catalog(const check::Reader& reader) {
  CO_ASSIGN(auto catalog, co_await check::Catalog::read(reader));
  for (const auto& [index, file] : catalog.files()) {
    if (file.is_damaged()) CO_TRY(co_await require_sound(reader, index, file));
  }
  co_return catalog;
}

Task<Result<Names>> read_names(const check::Reader& reader) {
  Names names;
  CO_ASSIGN(names.before, co_await read_whole_catalog(reader));
  CO_ASSIGN(names.index, co_await check::NameIndex::read(reader));
  CO_ASSIGN(names.after, co_await read_whole_catalog(reader));
  co_return names;
}

Result<BucketRecord> bucket_at(const Names& names, Sector address) {
  const auto found = names.index.buckets.find(address);
  if (found == names.index.buckets.end()) return BucketRecord{};
  if (!found->second) return fail(more_is_damaged());
  return found->second->record;
}

// Whether the entry of that name belongs in the damaged bucket at `address`.
Result<bool> belongs_in(const Names& names, const Geometry& geometry, Sector address,
                        FileId directory, NameHash hash) {
  const Sector own = geometry.directory(directory.index);
  const Sector shared = overflow_window(geometry, directory).bucket_of(hash);
  if (address != own && address != shared) return false;
  ASSIGN(const BucketRecord other, bucket_at(names, address == own ? shared : own));
  if (address == shared && (other.generation != directory.generation || !other.overflowed))
    return false;
  return std::ranges::count(other.entries, hash, &NameEntry::hash) == 0;
}

Result<BucketRecord> with_its_names(BucketRecord bucket, const Names& names,
                                    const Geometry& geometry, Sector address) {
  const std::vector<NameEntry> locked = bucket.entries;
  for (const auto& [index, file] : names.before.files()) {
    if (index == root_directory.index || !file.is_linked()) continue;
    const InodeRecord& inode = *file.current_inode();
    const InodeRecord* later = names.after.at(index).current_inode();
    if (!later || !later->linked || later->generation != inode.generation ||
        later->parent != inode.parent || later->name != inode.name) {
      continue;
    }
    const NameHash hash = hash_name(geometry, inode.parent, inode.name);
    ASSIGN(const bool belongs, belongs_in(names, geometry, address, inode.parent, hash));
    if (!belongs || std::ranges::count(locked, hash, &NameEntry::hash) > 0) continue;
    if (std::ranges::count(bucket.entries, hash, &NameEntry::hash) > 0)
      return fail(Code::damaged, "a dead host has left two files with one name");
    bucket.entries.push_back({hash, uint16_t(inode.parent.index.value), uint16_t(index.value)});
  }
  if (bucket.entries.size() > bucket_capacity) return fail(more_is_damaged());
  return bucket;
}

// The table of former hosts does not say which slot a life had. But any slot will do in which that
// number has passed and has no event, since EndedLives then goes by the number alone.
Task<Result<std::set<Incarnation>>> find_lives_with_no_event(Job job,
                                                             std::vector<EventRecord> events) {
  std::set<Incarnation> lives;
  CO_ASSIGN(const auto table,
            co_await job.reader.table<SlotRecord>({former_host_table, former_hosts}));
  for (const auto& former : table) {
    if (!former || former->record.state != SlotState::recovered || former->record.name.empty() ||
        std::ranges::count(events, former->record.key, &EventRecord::victim_key) > 0)
      continue;
    for (const Peer& peer : job.context.registry.peers()) {
      const Incarnation life{peer.slot, former->record.number};
      if (peer.record.number <= life.number ||
          std::ranges::count(events, life, &EventRecord::victim) > 0)
        continue;
      lives.insert(life);
      break;
    }
  }
  co_return lives;
}

// A host that was taken over cannot answer, and its guests may need any of the file's snapshots.
Task<Result<LockRecord>> with_holds_of_absent_hosts(Job job, FileIndex index, LockRecord locks) {
  CO_ASSIGN(const auto root,
            co_await check::read_root(job.reader, {index, locks.generation}, false, {}));
  if (!root.page.has_table) co_return locks;
  CO_ASSIGN(const auto table, co_await check::read_snapshot_table(job.reader, root));
  if (table.page.snapshots.empty()) co_return locks;
  const Epoch newest = std::ranges::max(table.page.snapshots, {}, &SnapshotRow::epoch).epoch;
  const LockedRange all{{snapshot_bytes.first, snapshot_byte(newest.value).last}};

  const Registry& registry = job.context.registry;
  std::set<Incarnation> lives;
  for (const Peer& peer : registry.peers()) {
    if (peer.record.state == SlotState::recovered) lives.insert(peer.incarnation());
  }
  CO_ASSIGN(const auto events,
            co_await job.reader.table<EventRecord>(check::all_events(job.geometry())));
  std::vector<EventRecord> known;
  for (const auto& event : events) {
    if (event) known.push_back(event->record);
    if (event && !event->record.is_farewell() && event->record.reason != TakeoverReason::restarted)
      lives.insert(event->record.victim);
  }
  CO_ASSIGN(auto long_away, co_await find_lives_with_no_event(job, std::move(known)));
  lives.merge(long_away);
  for (const Incarnation life : lives) {
    if (life.slot.value >= job.geometry().host_slots || !life || !registry.has_ended(life))
      continue;
    Roster roster(locks);
    roster.put({life, Holdings().with(all)});
    const std::optional<LockRecord> next = roster.to_record(locks.generation);
    if (!next) break;
    EndedLives ended(registry);
    CO_TRY(co_await ended.look_up(job.session(), *next));
    if (ended.outlasts(all, life)) locks = *next;
  }
  co_return locks;
}

}  // namespace

Task<Status> rebuild_buckets(Job job) {
  const Geometry& geometry = job.geometry();
  std::optional<Names> names;
  for (Sector address : job.drafts.addresses()) {
    BucketRecord bucket = job.drafts.at<BucketRecord>(address).record;
    if (address < geometry.name_table) {
      const FileIndex index{uint32_t(address - geometry.directory_table)};
      CO_ASSIGN(const auto lease,
                co_await read_record<LeaseRecord>(job.reader, geometry.lease(index)));
      CO_ASSIGN(const auto inode,
                co_await read_record<InodeRecord>(job.reader, geometry.inode(index)));
      const check::CatalogEntry file{lease, inode};
      CO_TRY(co_await require_sound(job.reader, index, file));
      const uint32_t generation = lease->record.generation;
      if (!file.is_directory()) {
        LockRecord locks = job.drafts.at<LockRecord>(address).record;
        if (locks.generation != generation) locks = {generation};
        if (file.has_root()) {
          CO_ASSIGN(locks, co_await with_holds_of_absent_hosts(job, index, std::move(locks)));
        }
        CO_TRY(co_await job.drafts.finish(address, locks));
        continue;
      }
      if (bucket.generation != generation) bucket = {generation};
      // A host may have seen that it had, and be about to put a name into the shared table.
      bucket.overflowed = true;
    }
    if (!names) {
      CO_ASSIGN(names, co_await read_names(job.reader));
    }
    CO_ASSIGN(bucket, with_its_names(std::move(bucket), *names, geometry, address));
    CO_TRY(co_await job.drafts.finish(address, bucket));
  }
  co_return ok();
}

}  // namespace atsfs::mend
