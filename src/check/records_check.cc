#include "check/records_check.h"

#include "check/locks_check.h"
#include "check/names_check.h"
#include "check/reading/maps.h"
#include "check/reading/registry.h"
#include "layout/former_hosts.h"

namespace atsfs::check {
namespace {

template <typename R>
void note_if_damaged(const Found<R>& found, Sector address, Findings& findings) {
  if (found) return;
  constexpr bool is_event = std::is_same_v<R, EventRecord>;
  findings.add({is_event ? Problem::damaged_event : Problem::damaged_record, address.value}, "{}",
               flaw_in(found.error()));
}

template <typename R>
Task<Status> scan_for_damage(const Reader& reader, Extent table, Findings& findings) {
  Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    note_if_damaged(decode<R>(bytes, reader.geometry(), address), address, findings);
  };
  co_return co_await reader.scan(table, visit);
}

void check_superblock(const Reader& reader, Findings& findings) {
  for (const Reader::Flaw& flaw : reader.flaws()) {
    findings.add({Problem::damaged_record, flaw.address.value}, "{}", flaw.message);
  }
  if (reader.superblock().under_repair) {
    findings.add({Problem::unfinished_repair}, "a repair has begun and has not finished");
  }
}

// `registry` was read after `catalog`, so it knows every incarnation that a lease can name.
void check_lease(FileIndex index, const Catalog& catalog, const Registry& registry,
                 const Geometry& geometry, Findings& findings) {
  const auto& [lease, stamp] = *catalog.at(index).lease;
  const Suspicion claim{Problem::bad_claim, index.value, stamp.version};
  if (registry.has_yet_to_exist(lease.writer)) {
    findings.add(claim, "{} is leased to {}, which never existed", catalog.path_of(index),
                 registry.name_of(lease.writer));
  }
  if (lease.in_use && lease.damaged) {
    findings.add({Problem::damaged_map, index.value, lease.generation},
                 "a replay could not complete the map of {}", catalog.path_of(index));
  }
  if (!registry.is_active(lease.writer) || lease.background) return;
  for (Incarnation reader : registry.readers_of(lease)) {
    // A restart from a rescue slot, which writes no file, holds the lease for its own next life.
    const bool is_next_life = lease.writer.slot.value >= geometry.host_slots &&
                              registry.name_of(reader) == registry.name_of(lease.writer);
    if (reader == lease.writer || is_next_life) continue;
    findings.add(claim, "{} is leased to {} for writing and to {} for reading",
                 catalog.path_of(index), registry.name_of(lease.writer), registry.name_of(reader));
  }
}

void check_file(FileIndex index, const Catalog& catalog, const Geometry& geometry,
                Findings& findings) {
  const CatalogEntry& file = catalog.at(index);
  if (!file.lease) {
    findings.add({Problem::damaged_record, geometry.lease(index).value}, "{}: {}",
                 catalog.path_of(index), flaw_in(file.lease.error()));
  }
  if (!file.inode) {
    findings.add({Problem::damaged_record, geometry.inode(index).value}, "{}: {}",
                 catalog.path_of(index), flaw_in(file.inode.error()));
  }
  if (file.lease && file.inode && file.is_damaged()) {
    findings.add({Problem::damaged_record, geometry.lease(index).value, file.evidence()},
                 "{}: the lease at sector {} says that the file does not exist",
                 catalog.path_of(index), geometry.lease(index));
  }
}

// The next file of such an index could not be replayed.
Task<Status> check_unused_roots(const Reader& reader, const Catalog& catalog, Findings& findings) {
  CO_ASSIGN(auto first, co_await find_spoilt_roots(reader, 0));
  std::erase_if(first, [&](FileIndex index) { return catalog.at(index).may_exist(); });
  if (first.empty()) co_return ok();
  CO_ASSIGN(const auto second, co_await find_spoilt_roots(reader, 1));
  for (FileIndex index : first) {
    if (!second.contains(index)) continue;
    const Sector address = root_address(reader.geometry(), index).copies[0];
    findings.add({Problem::damaged_record, address.value, catalog.at(index).evidence()},
                 "the unused root page at sector {} is damaged in both copies", address);
  }
  co_return ok();
}

// Each record there has a second copy in another page.
Task<Status> check_former_hosts(const Reader& reader, Findings& findings) {
  const Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    const uint64_t page = round_down(address.value, page_sectors);
    if (!is_garbled_slot(bytes)) return;
    findings.add(
        {Problem::degraded_mirror, page},
        "the page of former hosts at sector {} is damaged; a repair on a mountpoint mends it",
        page);
  };
  co_return co_await reader.scan({former_host_table, former_hosts}, visit);
}

}  // namespace

Task<Result<Findings>> look_at_records(const Reader& reader, Report& report) {
  const Geometry& geometry = reader.geometry();
  Findings findings;
  check_superblock(reader, findings);
  // The order matters: see names_check.h and check_lease.
  CO_ASSIGN(const Catalog catalog, co_await Catalog::read(reader));
  CO_ASSIGN(const NameIndex names, co_await NameIndex::read(reader));
  CO_ASSIGN(const Registry registry, co_await Registry::read(reader));

  for (SlotIndex slot; slot.value < geometry.slot_count(); ++slot) {
    note_if_damaged(registry.slots[slot.value], geometry.slot(slot), findings);
  }
  for (const auto& [address, bucket] : names.buckets) note_if_damaged(bucket, address, findings);
  CO_TRY(co_await scan_for_damage<EventRecord>(reader, all_events(geometry), findings));
  CO_TRY(co_await scan_for_damage<XattrRecord>(reader, all_xattrs(geometry), findings));
  CO_TRY(co_await check_former_hosts(reader, findings));
  CO_TRY(co_await check_unused_roots(reader, catalog, findings));

  report.active_hosts = registry.active().size();
  report.files = report.directories = report.orphans = report.kept_origins = 0;
  for (const auto& [index, file] : catalog.files()) {
    check_file(index, catalog, geometry, findings);
    if (!file.is_in_use()) continue;
    check_lease(index, catalog, registry, geometry, findings);
    ++(catalog.is_a_kept_origin(index) ? report.kept_origins
       : !file.is_linked()             ? report.orphans
       : file.is_directory()           ? report.directories
                                       : report.files);
  }
  check_names(geometry, catalog, names, findings);
  check_locks(geometry, catalog, names, registry, findings);
  co_return findings;
}

}  // namespace atsfs::check
