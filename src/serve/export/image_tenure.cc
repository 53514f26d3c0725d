// When an ImageDisk's guest takes the image and lets it go, and whether it may.
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "serve/export/image_disk.h"

namespace atsfs::vhost {

Task<bool> ImageDisk::try_claim(Duration waited, RingState rings) {
  const bool has_run_here = record_.tenure.has_value();
  if (!has_run_here && rings == RingState::running && guard("target_checks_that_rings_settled")) {
    refuse({Code::superseded, "this guest left its last export while that was down or failing"});
  }
  if (!record_.refusal.empty()) co_return true;
  if (record_.is_holding()) {
    if (guard("paused_source_notes_running_on")) co_await note_running_on();
    co_return true;
  }
  Instant started = host_.loop().now();
  Status status = co_await claim(rings);
  if (status) {
    if (has_run_here) co_await note_running_on();
    last_claim_ = waited + (host_.loop().now() - started);
    spdlog::info("{}: claimed for process {} in {}", name(), record_.guest.id,
                 format_duration(last_claim_));
    co_return true;
  }
  Code code = status.error().code;
  bool may_pass = code == Code::busy || code == Code::not_ready || code == Code::fenced;
  if (leaving_ || (may_pass && waited < record_.options.wait)) co_return false;
  if (code == Code::fenced) {
    die(status.error());
  } else {
    refuse(status.error());
  }
  co_return true;
}

Task<Status> ImageDisk::claim(RingState rings) {
  CO_TRY(co_await open());
  CO_TRY(
      co_await hold_->take(is_read_only() ? Access::shared : Access::exclusive, record_.guest.id));
  Status status = co_await begin_tenure(rings);
  if (!status) (void)co_await hold_->release();
  co_return status;
}

Task<Status> ImageDisk::begin_tenure(RingState rings) {
  WriteMark mark = hold_->handle().write_mark();
  CO_TRY(co_await learn_notes());
  const std::optional<Tenure> last = record_.tenure;
  if (last && !last->explains(mark)) {
    co_return fail(Code::superseded, "the image has been written since this guest last held it");
  }
  if (!last && rings != RingState::unused) {
    CO_TRY(check_memory_is_current(record_.arrival, ran_on_, hold_->handle()));
  }
  ExportRecord holding = record_;
  holding.tenure = {.host = hold_->volume().incarnation(), .mark = mark};
  CO_TRY(file_.save(holding));
  record_ = std::move(holding);
  co_return ok();
}

Task<Status> ImageDisk::learn_notes() {
  CO_ASSIGN(ImageNotes notes,
            co_await read_notes(host_.loop(), hold_->volume(), record_.options.file));
  // Only ever off: QEMU may already have shown the guest that it has no cache.
  write_through_ |= !notes.write_through.empty();
  ran_on_ = notes.ran_on;
  co_return ok();
}

Task<> ImageDisk::note_running_on() {
  has_run_on_ = true;
  return leave_note(fmt::format("{:016x}", host_.loop().random()));
}

// A failure here is no reason to take the disk from a guest that has every right to it.
Task<> ImageDisk::leave_note(std::string value) {
  if (is_read_only()) co_return;
  Status status = co_await write_note(hold_->volume(), record_.options.file, ran_on_note, value);
  if (!status) {
    spdlog::error("{}: end any QEMU that is waiting to take this guest over: {}", name(),
                  status.error().message);
  }
}

// A paused guest can be migrated with no further word to us.
Task<bool> ImageDisk::pause() {
  if (!record_.is_holding() || !record_.refusal.empty()) co_return false;
  co_return !file_.has_unflushed_writes() || (co_await sync()).has_value();
}

Task<bool> ImageDisk::hand_over() {
  if (!record_.is_holding() || !record_.refusal.empty()) co_return false;
  Instant started = host_.loop().now();
  Status status = co_await end_tenure();
  if (status && has_run_on_) co_await leave_note(handed_over_at(record_.tenure->mark));
  if (status) status = co_await hold_->release();
  if (!status) {
    die(status.error());
    co_return false;
  }
  last_hand_over_ = host_.loop().now() - started;
  spdlog::info("{}: handed over in {}", name(), format_duration(last_hand_over_));
  co_return true;
}

// QEMU sends no flush at a switchover, and the next host could not vouch for our writes.
Task<Status> ImageDisk::end_tenure() {
  if (file_.has_unflushed_writes()) CO_TRY(co_await sync());
  record_.tenure->mark = hold_->handle().write_mark();
  record_.tenure->ended = true;
  save();
  co_return ok();
}

}  // namespace atsfs::vhost
