#include "volume/checkpointer.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

// Also how much of the journal a reader on another host has to read.
constexpr Duration checkpoint_period = 1s;

}  // namespace

Checkpointer::Checkpointer(ImageContext& context, Images& images, Regions& regions)
    : session_(context.session),
      heartbeat_(context.heartbeat),
      journal_(context.journal),
      promises_(context.promises),
      images_(images),
      regions_(regions),
      one_at_a_time_(session_.runtime()) {}

void Checkpointer::start() { session_.background().spawn(run()); }

Task<Status> Checkpointer::checkpoint() {
  auto permit = co_await one_at_a_time_.acquire();
  const Journal::Mark mark = journal_.mark();
  if (guard("tail_passes_no_open_promise")) promises_.note_next_tail(mark.sequence);
  const bool had_records = mark.sequence != heartbeat_.bulletin().journal_tail;
  TaskGroup group(session_.runtime());
  if (guard("tail_waits_for_maps")) group.spawn(images_.checkpoint());
  if (guard("tail_waits_for_regions")) group.spawn(regions_.checkpoint());
  CO_TRY(co_await group.join());
  completed_ += had_records;
  co_return co_await journal_.advance_tail(mark);
}

Task<> Checkpointer::run() {
  Runtime& runtime = session_.runtime();
  Duration took{};
  while (co_await journal_.wait_until_checkpoint_due(
      std::max<Duration>(checkpoint_period - took, checkpoint_period / 2))) {
    const Instant began = runtime.now();
    Status status = co_await checkpoint();
    took = runtime.now() - began;
    if (status || session_.is_fenced()) continue;
    journal_.note_failed_checkpoint();
    spdlog::warn("a checkpoint failed, and will be tried again: {}", status.error().message);
    (void)co_await session_.sleep(session_.beat_interval() / 4);
  }
}

}  // namespace atsfs
