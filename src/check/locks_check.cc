#include "check/locks_check.h"

namespace atsfs::check {
namespace {

// Two active hosts whose locks exclude each other.
std::optional<std::pair<Incarnation, Incarnation>> find_rivals(const LockRecord& record,
                                                               const Registry& registry) {
  std::vector<std::pair<Incarnation, LockedRange>> held;
  for (const LockEntry& entry : record.entries) {
    for (size_t position = 0; !entry.waiting && position < record.hosts.size(); ++position) {
      const Incarnation host = record.hosts[position];
      if (!entry.has(position) || !registry.is_active(host)) continue;
      for (const auto& [other, lock] : held) {
        if (other != host && lock.conflicts_with(entry.lock)) return std::pair(other, host);
      }
      held.emplace_back(host, entry.lock);
    }
  }
  return std::nullopt;
}

}  // namespace

void check_locks(const Geometry& geometry, const Catalog& catalog, const NameIndex& names,
                 const Registry& registry, Findings& findings) {
  for (const auto& [address, found] : names.locks) {
    if (!found) {
      findings.add({Problem::damaged_record, address.value}, "{}", flaw_in(found.error()));
      continue;
    }
    const FileIndex file{uint32_t(address - geometry.directory_table)};
    const Suspicion claim{Problem::bad_claim, address.value, found->stamp.version};
    if (found->record.generation > catalog.id_of(file).generation &&
        !catalog.at(file).is_damaged()) {
      findings.add(claim, "the locks of {} are of a later file", catalog.path_of(file));
    }
    for (Incarnation host : found->record.hosts) {
      if (!registry.has_yet_to_exist(host)) continue;
      findings.add(claim, "{} is locked by {}, which never existed", catalog.path_of(file),
                   registry.name_of(host));
    }
    if (auto rivals = find_rivals(found->record, registry)) {
      findings.add(claim, "{} and {} hold conflicting locks on {}", registry.name_of(rivals->first),
                   registry.name_of(rivals->second), catalog.path_of(file));
    }
  }
}

}  // namespace atsfs::check
