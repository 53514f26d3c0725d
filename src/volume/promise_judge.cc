#include "volume/promise_judge.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t promises_at_once = 32;
constexpr uint32_t comparisons_at_once = 8;  // heartbeats queue behind them in some arrays
constexpr int max_attempts = 4;

}  // namespace

PromiseJudge::PromiseJudge(HostSession& session)
    : session_(session),
      reading_(session.runtime(), promises_at_once),
      comparing_(session.runtime(), comparisons_at_once) {}

Task<Status> PromiseJudge::settle(std::span<SequencedRecord> records) {
  if (!guard("replay_reads_promises")) co_return ok();
  TaskGroup group(session_.runtime());
  for (const size_t place : find_open_promises(records))
    group.spawn(settle_one(records[place].record));
  co_return co_await group.join();
}

// Any write that was cut off leaves a mismatch, and so does a misread. Only a compare-and-write can
// tell them apart. A match needs no such proof, but for the misread that gives zeros, say, where
// zeros were promised.
Task<Status> PromiseJudge::settle_one(JournalRecord& promise) {
  const auto turn = co_await reading_.acquire();
  const Sector first = first_promised_sector(promise);
  Bytes data(promised_bytes(promise));
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    CO_TRY(co_await session_.read(first, data, Lane::recovery));
    if (is_as_promised(promise, data) && guard("kept_promise_is_read_twice"))
      CO_TRY(co_await session_.read(first, data, Lane::recovery));
    if (is_as_promised(promise, data) || !guard("replay_compares_the_data")) {
      reached("replay_kept_a_promise");
      promise = closing_of(promise, Change::own);
      co_return ok();
    }
    bool is_proved = true;
    TaskGroup proof(session_.runtime());
    for (uint64_t index = 0; index < data.size() / sector_bytes && is_proved; ++index) {
      auto its_turn = co_await comparing_.acquire();
      proof.spawn(compare(first + index, sector_at(data, index), is_proved, std::move(its_turn)));
    }
    CO_TRY(co_await proof.join());
    if (is_proved || !guard("broken_promise_is_proved")) {
      reached("replay_found_a_broken_promise");
      co_return ok();
    }
  }
  co_return fail(Code::io, "sector {} reads differently each time; check the array", first);
}

Task<Status> PromiseJudge::compare(Sector sector, std::span<const uint8_t> read, bool& is_proved,
                                   Semaphore::Permit turn) {
  SectorBytes bytes;
  std::ranges::copy(read, bytes.begin());
  const Result<bool> is_there =
      co_await session_.compare_and_write(sector, bytes, bytes, Lane::recovery);
  turn.reset();
  CO_TRY(is_there);
  is_proved &= *is_there;
  co_return ok();
}

}  // namespace atsfs
