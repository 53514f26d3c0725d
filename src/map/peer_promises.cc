#include "map/peer_promises.h"

#include "base/hooks.h"

namespace atsfs {

void PeerPromises::add(std::span<const JournalRecord> records, const PeerJournal& journal) {
  for (const JournalRecord& record : records) {
    std::erase_if(open_, [&](const JournalRecord& promise) { return closes(record, promise); });
    if (record.change == Change::promise && guard("peer_reads_promises")) open_.push_back(record);
  }
  journal_.emplace(journal);
}

bool PeerPromises::has_any_at(LogicalBlock logical, PageRun pages) const {
  return std::ranges::any_of(open_, [&](const JournalRecord& promise) {
    return promise.logical == logical && promise.pages().overlaps(pages);
  });
}

Task<Status> PeerPromises::read(HostSession& session, uint64_t offset, Buffers into,
                                Task<Status> read_by_the_map) {
  // As they are now: one that is closed during a wait may be missing from the map that was used.
  const std::vector<JournalRecord> open = open_;
  const PeerJournal journal = journal_.value();
  CO_TRY(co_await read_by_the_map);
  for (const JournalRecord& promise : open) {
    const uint64_t start = promise.logical.value * block_bytes + promise.pages().first * page_bytes;
    const uint64_t begin = std::max(offset, start);
    const uint64_t end = std::min(offset + total_bytes(into), start + promised_bytes(promise));
    if (begin >= end) continue;
    CO_ASSIGN(const Bytes data, co_await fetch(session, promise, journal));
    if (data.empty()) continue;
    scatter(std::span(data).subspan(begin - start, end - begin),
            slice(into, begin - offset, end - begin));
  }
  co_return ok();
}

Task<Result<Bytes>> PeerPromises::fetch(HostSession& session, JournalRecord promise,
                                        PeerJournal journal) {
  Bytes data(promised_bytes(promise));
  // Twice, so that one misread does not bring back the older data.
  for (int attempt = 0; attempt < 2; ++attempt) {
    CO_TRY(co_await session.read(first_promised_sector(promise), data, Lane::data));
    if (is_as_promised(promise, data) || !guard("peer_compares_the_data")) co_return data;
  }
  if (!guard("peer_reads_on_after_a_mismatch")) co_return Bytes();
  CO_ASSIGN(const auto later, co_await journal.read_on());
  if (!later) {
    is_outdated_ = guard("lost_promise_outdates_its_view");
    co_return Bytes();
  }
  const auto closing = std::ranges::find_if(
      *later, [&](const JournalRecord& record) { return closes(record, promise); });
  if (closing == later->end() || closing->change != Change::own) co_return Bytes();
  CO_TRY(co_await session.read(first_promised_sector(promise), data, Lane::data));
  co_return data;
}

}  // namespace atsfs
