#include "mend/recollection.h"

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "layout/file_notes.h"
#include "lease/lease_rules.h"
#include "mend/table_page.h"

namespace atsfs::mend {
namespace {

bool names(const LeaseRecord& lease, Incarnation host) {
  return lease.writer == host || (host.slot.value < max_host_slots &&
                                  lease.readers[host.slot.value] == reader_mark(host.number));
}

LeaseRecord without_holders(LeaseRecord lease) {
  lease.is_abandoned = is_unreleased(lease);
  lease.writer = {};
  lease.readers = {};
  return lease;
}

template <typename R>
void keep_later(Stamped<R>& known, Stamped<R> found) {
  if (found.stamp.version >= known.stamp.version) known = std::move(found);
}

template <typename R>
const Stamped<R>* copy_in(const std::map<Sector, Stamped<R>>& copies, Sector address) {
  const auto found = copies.find(address);
  return found == copies.end() ? nullptr : &found->second;
}

}  // namespace

Recollection::Held Recollection::held_in(Sector address, std::span<const uint8_t> bytes) const {
  const Geometry& geometry = session_.geometry();
  const Incarnation self = session_.self();
  const Magic magic = magic_of(bytes);
  if (!self) return {};
  if (magic == LeaseRecord::magic) {
    const auto lease = decode<LeaseRecord>(bytes, geometry, address);
    if (lease && lease->record.in_use && names(lease->record, self)) return lease->record;
  } else if (magic == RegionRecord::magic) {
    const auto region = decode<RegionRecord>(bytes, geometry, address);
    if (region && region->record.owner == self) return region->record;
  } else if (magic == LockRecord::magic) {
    const auto locks = decode<LockRecord>(bytes, geometry, address);
    if (locks && std::ranges::count(locks->record.hosts, self) > 0) return locks->record;
  } else if (magic == BucketRecord::magic) {
    auto bucket = decode<BucketRecord>(bytes, geometry, address);
    if (!bucket) return {};
    std::erase_if(bucket->record.entries, [&](auto& entry) { return entry.holder != self; });
    if (!bucket->record.entries.empty()) return bucket->record;
  }
  return {};
}

// What is held whether or not the record becomes `next`. A lock record may show too much.
Recollection::Held Recollection::kept_of(Held held, const Held& next) const {
  const Incarnation self = session_.self();
  if (held.index() != next.index()) return {};
  if (auto* lease = std::get_if<LeaseRecord>(&held)) {
    const LeaseRecord& later = std::get<LeaseRecord>(next);
    if (later.writer != self && lease->writer == self) {
      lease->writer = {};
      if (guard("writer_is_remembered_as_a_reader"))  // unless it gives that up too
        lease->readers[self.slot.value % max_host_slots] = reader_mark(self.number);
    }
    if (later.readers[self.slot.value % max_host_slots] == 0)
      lease->readers[self.slot.value % max_host_slots] = 0;
    if (!names(*lease, self)) return {};
  } else if (auto* bucket = std::get_if<BucketRecord>(&held)) {
    const auto& later = std::get<BucketRecord>(next).entries;
    std::erase_if(bucket->entries, [&](const NameEntry& entry) {
      return std::ranges::count(later, entry.hash, &NameEntry::hash) == 0;
    });
    if (bucket->entries.empty()) return {};
  }
  return held;
}

void Recollection::note_release(Sector address, const Entry& entry,
                                std::span<const uint8_t> desired) {
  const auto* held = std::get_if<LeaseRecord>(&entry.held);
  if (!held || held->writer != session_.self() || !guard("release_is_remembered")) return;
  const auto next = decode<LeaseRecord>(desired, session_.geometry(), address);
  if (next && next->record.in_use && !next->record.writer)
    releases_[address] = {without_holders(next->record), {entry.seen.version}};
}

uint64_t Recollection::begin(Sector address, std::span<const uint8_t> desired) {
  Entry& entry = claims_[address];
  ++entry.in_flight;
  // One that rests on an older copy cannot win.
  const bool may_give_up = !desired.empty() && entry.held.index() != 0 &&
                           receipt_for(desired).version > entry.seen.version &&
                           guard("claim_is_forgotten_before_its_release");
  if (may_give_up) note_release(address, entry, desired);
  if (may_give_up) entry.held = kept_of(std::move(entry.held), held_in(address, desired));
  return entry.notes;
}

void Recollection::end(Sector address, uint64_t begun, std::span<const uint8_t> found) {
  Entry& entry = claims_.at(address);
  if (!found.empty() && is_record_of(found, session_.geometry(), address)) {
    // A version can fall, if the array has lost a change that was only in its cache.
    const Receipt now = receipt_for(found);
    if (now.version > entry.seen.version || (begun == entry.notes && now != entry.seen)) {
      entry.held = held_in(address, found);
      entry.seen = now;
      releases_.erase(address);
      ++entry.notes;
    }
    note_copy(address, found);
  }
  if (--entry.in_flight == 0 && entry.held.index() == 0) claims_.erase(address);
}

void Recollection::note_files(Sector first, std::span<const uint8_t> sectors) {
  for (; !sectors.empty(); sectors = sectors.subspan(sector_bytes), ++first) {
    note_copy(first, sectors.first(sector_bytes));
  }
}

void Recollection::note_copy(Sector address, std::span<const uint8_t> bytes) {
  const Geometry& geometry = session_.geometry();
  if (kind_at(geometry, address) != Kind::files) return;
  if (magic_of(bytes) == InodeRecord::magic) {
    auto inode = decode<InodeRecord>(bytes, geometry, address);
    if (!inode || inode->stamp.version == 0) return;
    if (inode->stamp.version < inodes_[address].stamp.version) return;
    inodes_[address] = std::move(*inode);
    return;
  }
  auto lease = decode<LeaseRecord>(bytes, geometry, address);
  if (!lease) return;
  const LeaseRecord& record = lease->record;
  if (record.in_use && record.has_root) {
    with_maps_.insert(address);
  } else {
    with_maps_.erase(address);
  }
  if (record.is_protected || record.damaged || record.successor ||
      record.good.front() != Ticket{} || leases_.contains(address))
    keep_later(leases_[address], {without_holders(record), lease->stamp});
}

bool Recollection::is_quiet(Sector page) const {
  return std::all_of(claims_.lower_bound(page), claims_.lower_bound(page + page_sectors),
                     [](const auto& entry) { return entry.second.in_flight == 0; });
}

const Stamped<InodeRecord>* Recollection::inode(Sector address) const {
  return copy_in(inodes_, address);
}

const Stamped<LeaseRecord>* Recollection::lease(Sector address) const {
  return copy_in(leases_, address);
}

const Stamped<LeaseRecord>* Recollection::release(Sector address) const {
  return copy_in(releases_, address);
}

}  // namespace atsfs::mend
