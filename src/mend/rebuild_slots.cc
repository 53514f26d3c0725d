#include <set>

#include "base/hooks.h"
#include "check/repair/salvage.h"
#include "mend/rebuild.h"
#include "mend/slot_verdict.h"
#include "mend/used_space.h"

namespace atsfs::mend {
namespace {

// The hosts' keys that no slot shows as live.
Task<Result<std::set<Key>>> find_stray_keys(ImageContext& context) {
  HostSession& session = context.session;
  CO_ASSIGN(const auto keys, session.watch(co_await session.device().registered_keys()));
  CO_TRY(co_await context.registry.refresh_all());
  std::set<Key> strays;
  for (Key key : keys) {
    if (is_kind(key, KeyKind::host)) strays.insert(key);
  }
  for (const Peer& peer : context.registry.peers()) {
    if ((peer.intact && peer.is_live()) || peer.slot == session.self().slot)
      strays.erase(Key{peer.record.key});
  }
  co_return strays;
}

Task<Result<uint32_t>> last_ended_in(const check::Reader& reader, SlotIndex slot) {
  const Extent extent{reader.geometry().event({slot, 0}), events_per_slot};
  CO_ASSIGN(const auto events, co_await reader.table<EventRecord>(extent));
  uint32_t last = 0;
  for (const auto& event : events) {
    if (!event) co_return fail(more_is_damaged());
    last = std::max(last, event->record.victim.number);
  }
  co_return last;
}

// For each slot, the latest life that a lease, a lock, a name or a region names.
Task<Result<std::map<SlotIndex, uint32_t>>> find_last_claimants(const check::Reader& reader) {
  const Geometry& geometry = reader.geometry();
  std::map<SlotIndex, uint32_t> last;
  auto note = [&](Incarnation life) { last[life.slot] = std::max(last[life.slot], life.number); };
  const check::Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    auto as = [&]<typename R>(R none) {
      if (magic_of(bytes) != R::magic) return none;
      const auto found = decode<R>(bytes, geometry, address);
      return found ? found->record : none;
    };
    const LeaseRecord lease = as(LeaseRecord{});
    note(lease.writer);
    note(lease.successor);
    note(as(RegionRecord{}).owner);
    std::ranges::for_each(as(LockRecord{}).hosts, note);
    std::ranges::for_each(as(BucketRecord{}).entries, note, &NameEntry::holder);
  };
  const std::array tables{Extent{geometry.file_table, 2 * uint64_t(geometry.files)},
                          Extent{geometry.directory_table, geometry.files},
                          Extent{geometry.name_table, geometry.name_buckets()},
                          check::all_regions(geometry)};
  for (const Extent& table : tables) CO_TRY(co_await reader.scan(table, visit));
  co_return last;
}

}  // namespace

// A host that lives writes its slot again within a grace, and a joiner finds one. Whoever has a key
// and no slot after that is shut out. The reset is for those whose keys were gone already.
Task<Status> shut_out_the_owners(Job job) {
  HostSession& session = job.session();
  CO_ASSIGN(const auto at_first, co_await find_stray_keys(job.context));
  const Duration deadline = job.context.deadline(session.superblock().grace());
  while (!at_first.empty() && !job.context.has_passed(deadline)) {
    CO_TRY(co_await job.context.heartbeat.next_tick());
    CO_TRY(co_await job.drafts.load());
    if (job.drafts.addresses().empty()) co_return ok();
  }
  CO_ASSIGN(const auto still, co_await find_stray_keys(job.context));
  if (!guard("mender_shuts_out_the_owner")) co_return ok();
  for (Key key : still) {
    if (!at_first.contains(key)) continue;
    CO_TRY(session.watch(co_await session.device().preempt(key)));
  }
  CO_TRY(session.watch(co_await session.device().reset()));
  co_return co_await session.flush(Lane::metadata);
}

Task<Status> rebuild_slots(Job job) {
  CO_ASSIGN(auto claimants, co_await find_last_claimants(job.reader));
  CO_TRY(co_await job.drafts.load());
  std::map<SlotIndex, SlotRecord> verdicts;
  for (Sector address : job.drafts.addresses()) {
    const SlotIndex slot{uint16_t(address - job.geometry().slot_table)};
    if (slot == job.session().self().slot) continue;  // the next heartbeat writes it
    const Stamped<SlotRecord> copy = job.drafts.at<SlotRecord>(address);
    auto shares_its_key = [&](const Peer& peer) {
      return peer.intact && peer.is_live() && peer.slot != slot &&
             peer.record.key == copy.record.key;
    };
    // A restart that has kept this slot for its next life. Its key has not been preempted.
    if (!copy.record.is_reusable() &&
        std::ranges::any_of(job.context.registry.peers(), shares_its_key))
      co_return fail(Code::not_ready, "its host is restarting");
    SlotEvidence evidence;
    if (copy.stamp.version != 0) evidence.copy = copy.record;
    if (guard("claims_show_an_unseen_life")) evidence.last_claimant = claimants[slot];
    CO_ASSIGN(evidence.last_ended, co_await last_ended_in(job.reader, slot));
    if (slot.value < job.geometry().host_slots) {
      CO_ASSIGN(const auto run, co_await check::find_last_run(job.reader, slot));
      evidence.last_in_journal = run.life;
      evidence.start_of_its_run = run.start;
    }
    SlotRecord next = slot_after(evidence);
    // It could not have been mounted otherwise, and a host that seems to lack one keeps others out.
    if (!next.is_reusable() && guard("unknown_host_knew_the_features"))
      next.known_features = next.known_features | job.session().features();
    next.is_forgotten |= next.name.empty();
    verdicts[slot] = next;
  }
  // If it cannot be counted, the slots matter more, and it is left to recount_used_space().
  if (!verdicts.empty() && guard("mended_slot_gets_the_lost_share")) {
    const Status counted = co_await restore_lost_share(job.reader, job.context.registry, verdicts);
    if (!counted && guard("uncounted_slots_say_so"))
      mark_as_uncounted(job.context.registry, verdicts);
  }
  for (const auto& [slot, next] : verdicts) {
    const Sector address = job.geometry().slot(slot);
    const uint64_t version = job.drafts.at<SlotRecord>(address).stamp.version;
    CO_TRY(co_await job.drafts.finish(address, next, version));
  }
  co_return co_await job.context.registry.refresh_all();
}

}  // namespace atsfs::mend
