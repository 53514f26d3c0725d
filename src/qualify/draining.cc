#include "qualify/draining.h"

#include "base/hooks.h"
#include "base/signal.h"
#include "base/task_group.h"

namespace atsfs::qualify {
namespace {

constexpr uint64_t writers = 32, write_sectors = 64;
constexpr uint8_t first_value = 0x22, last_value = 0x61;
constexpr uint32_t fewest_catches = 3;
constexpr Duration time_for_rounds = 15s;

Task<Status> read_sector(Initiator& judge, Sector sector, std::span<uint8_t> into) {
  CO_ASSIGN(Bytes bytes, co_await judge.read({sector, 1}));
  std::ranges::copy(bytes, into.begin());
  co_return ok();
}

}  // namespace

struct DrainTrial::Load {
  Signal progress;
  uint64_t replies = 0, aborted = 0, lost = 0;
  bool is_over = false;
};

DrainTrial::DrainTrial(Trial& trial, uint32_t most_rounds)
    : trial_(trial), most_rounds_(most_rounds), deadline_(trial.runtime.now() + time_for_rounds) {}

bool DrainTrial::wants_another_round() const {
  if (rounds_ == 0) return true;
  const uint32_t enough_catches = trial_.options.essentials_only ? 4 : 12;
  return !saw_late_write_ && rounds_ < most_rounds_ && trial_.runtime.now() < deadline_ &&
         std::max(catches_, silences_) < enough_catches;
}

bool DrainTrial::has_shown_draining() const {
  return !saw_late_write_ && (catches_ >= fewest_catches || !guard("draining_needs_a_catch"));
}

// Each write differs from the last, so that any of them shows if it lands late.
Task<> DrainTrial::keep_writing(Initiator& subject, Sector first, Load& load) {
  Reply reply;
  for (uint8_t value = first_value;
       value <= last_value && !load.is_over && reply.outcome == Outcome::good; ++value) {
    Bytes bytes(write_sectors * sector_bytes, value);
    const iovec piece = as_iovec(bytes);
    reply = co_await subject.path().execute(scsi::write(first, {&piece, 1}));
    ++load.replies;
    load.progress.notify_all();
  }
  load.lost += reply.outcome == Outcome::lost;
  if (reply.outcome != Outcome::aborted) co_return;
  ++load.aborted;
  // LIO's reset waits until the sender has acknowledged the abort, which any command does.
  co_await subject.path().execute(scsi::inquiry());
}

// The last sector of each writer, all at once: a slow look would miss what lands meanwhile.
Task<Result<Bytes>> DrainTrial::sample() {
  Bytes bytes(writers * sector_bytes);
  TaskGroup reads(trial_.runtime);
  for (uint64_t writer = 0; writer < writers; ++writer) {
    reads.spawn(read_sector(*trial_.judge, trial_.window.first + ((writer + 1) * write_sectors - 1),
                            std::span(bytes).subspan(writer * sector_bytes, sector_bytes)));
  }
  CO_TRY(co_await reads.join());
  co_return bytes;
}

Task<Status> DrainTrial::race(Initiator& subject, Task<Status> barrier) {
  Runtime& runtime = trial_.runtime;
  const Instant began = runtime.now();
  CO_TRY(co_await trial_.judge->fill({trial_.window.first, writers * write_sectors}, 0x11));
  const Duration slowness = 4 * (runtime.now() - began);

  Load load{Signal(runtime)};
  TaskGroup writing(runtime);
  for (uint64_t writer = 0; writer < writers; ++writer) {
    writing.spawn(keep_writing(subject, trial_.window.first + writer * write_sectors, load));
  }
  // The rounds strike at different moments of the load.
  while (load.replies < rounds_ % 5 * writers / 4) co_await load.progress.wait();
  const Status status = co_await barrier;
  load.is_over = true;
  const Result<Bytes> at_barrier = co_await sample();

  // An array need not answer the writes that it aborted, and may answer before they have ended.
  const Instant given_up = runtime.now() + 1s + slowness;
  while (writing.running() > 0 && runtime.now() < given_up) co_await runtime.sleep(2ms);
  const bool some_unanswered = writing.running() > 0;
  if (some_unanswered) subject.path().disconnect();
  CO_TRY(co_await writing.join());
  CO_TRY(status);
  CO_TRY(at_barrier);
  if (!some_unanswered && load.aborted + load.lost > 0) {
    co_await runtime.sleep(slowness + (trial_.options.essentials_only ? 50ms : 500ms));
  }
  CO_ASSIGN(const Bytes afterwards, co_await sample());

  ++rounds_;
  catches_ += load.aborted > 0 && !some_unanswered;
  silences_ += some_unanswered;
  saw_late_write_ |= afterwards != *at_barrier;
  co_return ok();
}

}  // namespace atsfs::qualify
