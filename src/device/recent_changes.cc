#include "device/recent_changes.h"

#define XXH_INLINE_ALL  // the data path calls no library for this: see journal/cold-wake.md
#include <xxhash.h>

#include <algorithm>
#include <climits>

#include "base/footprint.h"
#include "base/hooks.h"
#include "base/task_group.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr uint64_t most_hashed_sectors = 8;
constexpr size_t most_writes_read = 4, most_claims_read = 2;
// On a thread that has many writes in flight, since a witness costs a copy and a hash.
constexpr uint64_t writes_for_each_witness = 8;
// A sector whose read never ends must not keep every path down for good.
constexpr uint32_t most_failed_looks = 4;

uint64_t hash_of(std::span<const uint8_t> bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

bool overlap(Extent one, Extent other) {
  return one.first < other.first + other.sectors && other.first < one.first + one.sectors;
}

Task<Result<bool>> try_to_read(Runtime& runtime, Path& path, Sector first,
                               std::span<uint8_t> bytes) {
  const iovec into = as_iovec(bytes);
  const Reply reply = co_await execute_patiently(runtime, path, scsi::read(first, {&into, 1}));
  if (scsi::remedy_for(reply) != scsi::Remedy::none) CO_TRY(scsi::to_status(reply, "use the LUN"));
  co_return reply.outcome == Outcome::good&& reply.missing_bytes == 0;
}

}  // namespace

RecentChanges::Change::Change(RecentChanges& changes, ThreadId thread, const Entry& entry)
    : changes_(changes), log_(changes.logs_[thread.value]), entry_(entry) {
  entry_.began = changes.clock_;
  const std::scoped_lock lock(log_.mutex);
  log_.in_flight.push_back(&entry_);
  note_use(&log_.mutex, &log_.count, &log_.trail, log_.in_flight.data(), &changes.clock_,
           &log_.ended[(log_.count + 1) % log_.ended.size()]);
  if (log_.trail) place_ = log_.trail->begin(entry_);
}

RecentChanges::Change::~Change() {
  const std::scoped_lock lock(log_.mutex);
  *std::ranges::find(log_.in_flight, &entry_) = log_.in_flight.back();
  log_.in_flight.pop_back();
  entry_.ended = ++changes_.clock_;
  log_.add_ended(entry_);
  if (place_) log_.trail->end(*place_, entry_);
}

void RecentChanges::Log::add_ended(const Entry& entry) {
  const Entry oldest = std::exchange(ended[count++ % ended.size()], entry);
  forgotten_through = std::max(forgotten_through, oldest.ended);
}

Buffers RecentChanges::Change::steady(Buffers content, bool is_steady) {
  const std::span first(static_cast<const uint8_t*>(content[0].iov_base), content[0].iov_len);
  const size_t bytes = std::min(first.size() / sector_bytes, most_hashed_sectors) * sector_bytes;
  const bool is_chosen = log_.in_flight.size() <= most_writes_read ||
                         ++log_.writes_begun % writes_for_each_witness == 0;
  if (!is_chosen || bytes == 0 || content.size() >= IOV_MAX) return content;
  first_sectors_ = first.first(bytes);
  if (is_steady) return content;
  copy_ = std::make_unique_for_overwrite<uint8_t[]>(bytes);
  std::ranges::copy(first_sectors_, copy_.get());
  first_sectors_ = {copy_.get(), bytes};
  pieces_.reserve(content.size() + 1);
  pieces_.push_back({copy_.get(), bytes});
  if (first.size() > bytes) pieces_.push_back(as_iovec(first.subspan(bytes)));
  pieces_.insert(pieces_.end(), content.begin() + 1, content.end());
  return guard("witness_is_sent_from_a_copy") ? Buffers(pieces_) : content;
}

void RecentChanges::Change::make_witness(std::span<const uint8_t> first_sectors) {
  if (first_sectors.empty()) return;
  entry_.kind = Entry::Kind::write;
  entry_.hashed_sectors = uint8_t(first_sectors.size() / sector_bytes);
  entry_.hash = hash_of(first_sectors);
}

Task<Result<bool>> RecentChanges::watch_swap(Sector sector, const SectorBytes& expected,
                                             const SectorBytes& desired, Task<Result<bool>> swap) {
  const auto version = mark_.version_of ? mark_.version_of(sector, desired) : std::nullopt;
  if (version == UINT64_MAX) {  // a mender's draft, which any host may change
    const Change change(*this, the_core, Extent{sector, 1});
    co_return co_await std::move(swap);
  }
  const bool dates_the_lun = !mark_.version_of || sector == mark_.sector;
  if (dates_the_lun || !version) {
    Change change(*this, the_core, Extent{sector, 1});
    const Result<bool> has_won = co_await std::move(swap);
    if (has_won == true && dates_the_lun) {
      dated_through_ = std::max(dated_through_, change.entry_.began);
      keep_dates();
    } else if (has_won == true) {
      change.make_witness(desired);  // it is part of a page of data
    }
    co_return has_won;
  }
  const uint64_t replaced = hash_of(expected);
  Change change(*this, the_core,
                Entry{.extent = {sector, 1}, .hash = replaced, .kind = Entry::Kind::claim});
  const auto listed = unanswered_claims_.insert(unanswered_claims_.end(), {sector, replaced});
  const Result<bool> has_won = co_await std::move(swap);
  unanswered_claims_.erase(listed);
  last_claim_ended_ = ++clock_;
  keep_dates();
  if (has_won != true) change.entry_.kind = Entry::Kind::no_witness;
  // A claim whose reply was lost is written once more, over itself.
  if (expected == desired) change.entry_.hash = 0;
  // A page that the array has lost is blank too.
  if (is_all_zeros(expected) && guard("blank_record_shows_no_rollback")) change.entry_.hash = 0;
  change.entry_.version = *version;
  co_return has_won;
}

void RecentChanges::keep_dates() {
  if (trail_) trail_->keep_dates(last_claim_ended_, dated_through_);
}

void RecentChanges::leave_a_trail(std::span<uint8_t> memory, Key owner) {
  ATSFS_ASSERT(!trail_);
  trail_.emplace(memory, owner, logs_.size());
  for (size_t thread = 0; thread < logs_.size(); ++thread) {
    const std::scoped_lock lock(logs_[thread].mutex);
    logs_[thread].trail = trail_->writer_for(thread);
  }
}

bool RecentChanges::is_undisturbed(const Entry& write) const {
  if (last_claim_ended_ > write.ended && guard("claim_ends_a_witness")) return false;
  auto may_land_later = [&](const Entry& other) {
    const bool had_ended = other.ended != 0 && other.ended <= write.began;
    return !had_ended && other.ended != write.ended &&
           overlap(other.extent, {write.extent.first, write.hashed_sectors});
  };
  return std::ranges::none_of(logs_, [&](const Log& log) {
    const std::scoped_lock lock(log.mutex);
    return log.forgotten_through > write.began || std::ranges::any_of(log.ended, may_land_later) ||
           std::ranges::any_of(log.in_flight,
                               [&](const Entry* other) { return may_land_later(*other); });
  });
}

std::vector<RecentChanges::Entry> RecentChanges::choose_witnesses() const {
  std::vector<Entry> entries, chosen;
  for (const Log& log : logs_) {
    const std::scoped_lock lock(log.mutex);
    std::ranges::copy_if(log.ended, std::back_inserter(entries), [&](const Entry& entry) {
      return entry.kind != Entry::Kind::no_witness && entry.ended > dated_through_;
    });
  }
  std::ranges::sort(entries, std::greater(), &Entry::ended);
  size_t writes = 0, claims = 0;
  for (const Entry& entry : entries) {
    const bool is_claim = entry.kind == Entry::Kind::claim;
    if (is_claim ? claims == most_claims_read
                 : writes == most_writes_read || !is_undisturbed(entry)) {
      continue;
    }
    ++(is_claim ? claims : writes);
    chosen.push_back(entry);
  }
  return chosen;
}

Task<Result<bool>> RecentChanges::is_one_missing_on(Path& path) {
  return is_one_missing(std::bind_front(try_to_read, std::ref(runtime_), std::ref(path)));
}

Task<Result<bool>> RecentChanges::is_one_missing(Read read) {
  const Result<std::vector<Entry>> missing = co_await find_missing(read);
  if (!missing && ++failed_looks_ % most_failed_looks == 0) dated_through_ = clock_;
  CO_TRY(missing);
  failed_looks_ = 0;
  co_return !missing->empty();
}

// One copy of a page may have been damaged instead, which must cost a restart nothing.
Task<Result<bool>> RecentChanges::is_one_missing_from(Runtime& runtime, ChangeTrail::Found trail,
                                                      RollbackMark mark, Read read) {
  RecentChanges past(runtime, 0);
  past.mark_ = std::move(mark);
  past.last_claim_ended_ = trail.last_claim_ended;
  past.dated_through_ = trail.dated_through;
  Log& log = past.logs_.front();
  log.forgotten_through = trail.forgotten_through;
  for (const Entry& entry : trail.ended) log.add_ended(entry);
  for (const Entry& entry : trail.in_flight) {
    if (guard("dead_daemons_change_may_land")) log.in_flight.push_back(&entry);
    if (entry.kind == Entry::Kind::claim)
      past.unanswered_claims_.push_back({entry.extent.first, entry.hash});
  }
  CO_ASSIGN(const std::vector<Entry> missing, co_await past.find_missing(read));
  co_return missing.size() > (!missing.empty() && missing.front().has_a_twin ? 1 : 0);
}

Task<Result<std::vector<ChangeEntry>>> RecentChanges::find_missing(const Read& read) {
  std::vector<Entry> missing;
  TaskGroup reads(runtime_);
  for (const Entry& witness : choose_witnesses())
    reads.spawn(add_if_missing(read, witness, missing));
  const Status status = co_await reads.join();
  if (missing.empty()) CO_TRY(status);
  co_return missing;
}

Task<Status> RecentChanges::add_if_missing(const Read& read, Entry witness,
                                           std::vector<Entry>& missing) {
  CO_ASSIGN(const bool is_gone, co_await is_missing(read, witness));
  if (is_gone) missing.push_back(witness);
  co_return ok();
}

Task<Result<bool>> RecentChanges::is_missing(const Read& read, Entry witness) {
  const Sector first = witness.extent.first;
  if (witness.kind == Entry::Kind::claim) {
    SectorBytes found;
    CO_ASSIGN(const bool is_read, co_await read(first, found));
    co_return is_read && (hash_of(found) == witness.hash ||
                          mark_.version_of(first, found).value_or(UINT64_MAX) < witness.version);
  }
  Bytes found(witness.hashed_sectors * sector_bytes);
  CO_ASSIGN(const bool is_read, co_await read(first, found));
  if (!is_read || hash_of(found) == witness.hash) co_return false;
  // Only now, since other paths may have carried changes and claims during the read.
  CO_ASSIGN(const bool is_still_ours, co_await has_given_nothing_away(read));
  co_return is_still_ours&& is_undisturbed(witness);
}

// A claim that has no answer yet may have taken effect, and the host may have been taken over.
Task<Result<bool>> RecentChanges::has_given_nothing_away(const Read& read) {
  SectorBytes found;
  for (const UnansweredClaim& claim : std::list(unanswered_claims_)) {
    CO_ASSIGN(const bool is_read, co_await read(claim.sector, found));
    if (!is_read || hash_of(found) != claim.expected) co_return false;
  }
  CO_ASSIGN(const bool is_read, co_await read(mark_.sector, found));
  co_return is_read&& mark_.keeps_claims(found);
}

}  // namespace atsfs
