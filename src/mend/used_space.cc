#include "mend/used_space.h"

#include "base/hooks.h"
#include "check/miscount.h"
#include "check/reading/journals.h"
#include "claim/damage_watch.h"

#include "space/search.h"

namespace atsfs::mend {
namespace {

bool is_as_it_was(const Peer& now, const Peer& then) {
  return now.intact == then.intact && now.record.number == then.record.number &&
         now.record.state == then.record.state;
}

Task<Result<std::vector<SequencedRecord>>> read_journal(const check::Reader& reader,
                                                        Incarnation life, Sequence tail) {
  JournalScan scan(reader.geometry(), life, tail);
  while (const uint32_t pages = scan.pages_wanted()) {
    CO_ASSIGN(const auto run,
              co_await check::JournalRun::read(reader, life.slot, scan.next(), pages));
    for (uint32_t page = 0; page < pages; ++page) CO_TRY(scan.take(run.copies(page)));
  }
  co_return std::move(scan.records());
}

}  // namespace

bool UsedSpace::is_in_doubt() const {
  return awaits_a_recount(session_, registry_, heartbeat_) ||
         (!std::ranges::all_of(registry_.peers(), &Peer::intact) &&
          guard("regions_stand_in_for_slots"));
}

bool UsedSpace::is_known() const {
  const bool has_no_figure =
      at_the_count_.empty() && awaits_a_recount(session_, registry_, heartbeat_);
  return !bad_region_ && !has_no_figure;
}

uint64_t UsedSpace::blocks() const {
  const Bulletin& own = heartbeat_.bulletin();
  if (at_the_count_.empty() || !is_in_doubt()) return used_blocks(registry_, session_.self(), own);
  int64_t sum = counted_;
  for (const Peer& then : at_the_count_) {
    const Peer& now = registry_.peer(then.slot);
    if (then.slot == session_.self().slot) {
      sum += own.used - then.record.bulletin.used_at_tail;
    } else if (then.intact && !then.record.is_reusable() && is_as_it_was(now, then)) {
      sum += now.record.bulletin.used - then.record.bulletin.used_at_tail;
    }
  }
  return std::max<int64_t>(sum, 0);
}

Task<Status> UsedSpace::count_if_due() {
  if (is_in_doubt()) CO_TRY(co_await registry_.refresh_all());  // it may have been a misread
  if (!is_in_doubt()) {
    bad_region_.reset();
    at_the_count_.clear();
    co_return ok();
  }
  if (std::ranges::equal(registry_.peers(), at_the_count_, is_as_it_was)) co_return ok();
  CO_ASSIGN(const bool must_wait, co_await is_region_still_bad());
  if (must_wait) co_return ok();
  std::vector<Peer> before = registry_.peers();
  CO_ASSIGN(const auto reader, co_await check::Reader::open(session_.runtime(), session_.device()));
  const Result<int64_t> marked = session_.watch(co_await check::count_marked_blocks(reader, {}));
  if (failed_with(marked, Code::damaged)) CO_TRY(co_await look_for_a_bad_region());
  CO_ASSIGN(counted_, marked);
  at_the_count_ = std::move(before);
  bad_region_.reset();
  co_return ok();
}

Task<Status> UsedSpace::look_for_a_bad_region() {
  if (!guard("uncounted_space_is_unknown")) co_return ok();
  CO_ASSIGN(const auto reader, co_await check::Reader::open(session_.runtime(), session_.device()));
  const Geometry& geometry = reader.geometry();
  const check::Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    if (decode<RegionRecord>(bytes, geometry, address)) return;
    bad_region_ = address;
  };
  co_return session_.watch(co_await reader.scan(check::all_regions(geometry), visit));
}

Task<Result<bool>> UsedSpace::is_region_still_bad() {
  if (!bad_region_) co_return false;
  const Sector region = *bad_region_;
  CO_ASSIGN(const Bytes bytes, co_await session_.read_table(region, 1, Lane::background));
  if (decode<RegionRecord>(bytes, session_.geometry(), region)) co_return false;
  if (DamageWatch* watch = session_.damage_watch()) watch->report(region);
  co_return true;
}

Task<Status> restore_lost_share(const check::Reader& reader, Registry& registry,
                                std::map<SlotIndex, SlotRecord>& verdicts) {
  const Geometry& geometry = reader.geometry();
  int64_t shares = 0, slack = 0;
  check::RecordsByRegion unreplayed;
  for (auto& [index, slot] : verdicts) {
    if (slot.is_reusable() || index.value >= geometry.host_slots) continue;
    CO_ASSIGN(const auto records,
              co_await read_journal(reader, {index, slot.number}, slot.bulletin.journal_tail));
    slot.bulletin.used = slot.bulletin.used_at_tail;
    for (const auto& [sequence, record] : records) {
      slot.bulletin.used += record.used_change();
      if (record.used_change() != 0) unreplayed[geometry.region_of(record.block)].push_back(record);
    }
  }
  CO_TRY(co_await registry.refresh_all());
  const std::vector<Peer> before = registry.peers();
  CO_ASSIGN(const int64_t marked, co_await check::count_marked_blocks(reader, unreplayed));
  CO_TRY(co_await registry.refresh_all());
  for (const Peer& peer : before) {
    if (verdicts.contains(peer.slot)) {
      shares += verdicts.at(peer.slot).bulletin.used;
      continue;
    }
    const Bulletin& then = peer.record.bulletin;
    const int64_t share = peer.record.is_reusable() ? then.used : then.used_at_tail;
    shares += share;
    slack += std::abs(registry.peer(peer.slot).record.bulletin.used - share);
  }
  if (std::abs(marked - shares) <= slack) co_return ok();
  Bulletin& first = verdicts.begin()->second.bulletin;
  first.used += marked - shares;
  first.used_at_tail += marked - shares;
  co_return ok();
}

void mark_as_uncounted(const Registry& registry, std::map<SlotIndex, SlotRecord>& verdicts) {
  int64_t missing = uncounted_blocks;
  for (const Peer& peer : registry.peers())
    missing -= (verdicts.contains(peer.slot) ? verdicts.at(peer.slot) : peer.record).bulletin.used;
  Bulletin& first = verdicts.begin()->second.bulletin;
  first.used += missing;
  first.used_at_tail += missing;
}

bool awaits_a_recount(const HostSession& session, const Registry& registry, Heartbeat& heartbeat) {
  return is_uncounted(sum_of_shares(registry, session.self(), heartbeat.bulletin()));
}

}  // namespace atsfs::mend
