// When an ImageDisk's guest takes the image and lets it go, and whether it may.
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "base/task_group.h"
#include "export/image_disk.h"

namespace atsfs::vhost {
namespace {

// Errors that pass should not cost a guest its lease, which it might not get back.
constexpr Duration note_patience = 2s;
constexpr Duration release_retry_interval = 100ms;

// A refusal is for good, so whatever may pass is waited out first.
Duration patience_for(Code failure, const ExportOptions& options) {
  switch (failure) {
    case Code::no_space:
      return patience_for_space;
    case Code::busy:
    case Code::fenced:
    case Code::io:
    case Code::not_ready:
    case Code::recalled:
      return options.wait;
    default:
      return 0s;
  }
}

}  // namespace

Task<bool> ImageDisk::try_claim(Duration waited, RingMark rings) {
  const bool has_run_here = record_.token.has_value();
  if (!has_run_here && rings.state == RingState::running &&
      guard("target_checks_that_rings_settled")) {
    refuse({Code::superseded, "this guest left its last export while that was down or failing"});
  }
  if (!record_.refusal.empty()) co_return true;
  if (record_.is_holding()) {
    if (!guard("paused_source_notes_running_on")) co_return true;
    const Status noted = co_await note_running_on();
    if (noted || failed_with(noted, Code::fenced) || !guard("new_tenure_stands_in_for_a_note"))
      co_return true;
    if (leaving_ || (failed_with(noted, Code::io) && waited < note_patience)) co_return false;
    // A target can tell without a note, if the guest's next write is in a new tenure.
    const Stop stopped = co_await hand_over();
    if (!stopped) co_return true;
  }
  Instant started = host_.loop().now();
  Status status = co_await claim(rings);
  if (status) {
    if (has_run_here) (void)co_await note_running_on();
    last_claim_ = waited + (host_.loop().now() - started);
    spdlog::info("{}: claimed for process {} in {}", name(), record_.guest.id,
                 format_duration(last_claim_));
    co_return true;
  }
  Code code = status.error().code;
  if (leaving_ || waited < patience_for(code, record_.options)) co_return false;
  if (code == Code::fenced) {
    die(status.error());
  } else {
    refuse(status.error());
  }
  co_return true;
}

Task<Status> ImageDisk::claim(RingMark rings) {
  CO_TRY(co_await open());
  CO_TRY(
      co_await hold_->take(is_read_only() ? Access::shared : Access::exclusive, record_.guest.id));
  Status status = co_await begin_tenure(rings);
  if (!status) (void)co_await hold_->release();
  co_return status;
}

Task<Status> ImageDisk::begin_tenure(RingMark rings) {
  Handle& image = hold_->handle();
  // A guest that runs on has no more use for them, and they may be what is failing.
  if (!has_run_on_) {
    TaskGroup reads(host_.loop());
    reads.spawn(host_.cap_watch().learn(record_.options.file));
    reads.spawn(learn_notes());
    CO_TRY(co_await reads.join());
  }
  CO_TRY(image.begin_run(migration_of(record_.arrival, rings, ran_on_, image.write_mark())));
  ExportRecord holding = record_;
  holding.token = image.token();
  holding.answers_are_flushed &= hold_->volume().has_volatile_cache();
  CO_TRY(file_.save(holding));
  record_ = std::move(holding);
  co_return ok();
}

Task<Status> ImageDisk::learn_notes() {
  CO_ASSIGN(const ImageNotes notes,
            co_await read_notes(host_.loop(), hold_->volume(), record_.options.file));
  // Only ever off: QEMU may already have shown the guest that it has no cache.
  is_write_through_noted_ = !notes.write_through.empty();
  record_.writes_through |= is_write_through_noted_;
  ran_on_ = notes.ran_on;
  co_return ok();
}

Task<Status> ImageDisk::note_running_on() {
  has_run_on_ = true;
  return leave_note(fmt::format("{:016x}", host_.loop().random()));
}

// A failure here is no reason to take the disk from a guest that has every right to it.
Task<Status> ImageDisk::leave_note(std::string value) {
  if (is_read_only()) co_return ok();
  Status status = co_await write_note(hold_->volume(), record_.options.file, ran_on_note, value);
  if (!status) {
    spdlog::warn("{}: cannot leave a note for a migration's target: {}", name(),
                 status.error().message);
  }
  co_return status;
}

// A paused guest can be migrated with no further word to us.
Task<Disk::Stop> ImageDisk::pause() {
  if (!record_.is_holding() || !record_.refusal.empty()) co_return std::nullopt;
  if (has_unflushed_writes()) {
    Status flushed = co_await sync();
    if (!flushed) co_return std::nullopt;
  }
  co_return RingStamp::paused;
}

// If the guest no longer holds the image, the last daemon died in here, and we do the rest.
Task<Disk::Stop> ImageDisk::hand_over() {
  if (!record_.token || !record_.refusal.empty()) co_return std::nullopt;
  Instant started = host_.loop().now();
  Task<Status> ending = record_.is_holding() ? end_tenure() : open();
  Status status = co_await ending;
  const WriteMark mark{record_.write_count};
  if (status && (has_run_on_ || is_inherited_)) (void)co_await leave_note(handed_over_at(mark));
  if (status) status = co_await release_patiently();
  if (!status) {
    die(status.error());
    co_return std::nullopt;
  }
  last_hand_over_ = host_.loop().now() - started;
  spdlog::info("{}: handed over in {}", name(), format_duration(last_hand_over_));
  co_return stamp_of_hand_over(mark.count);
}

// QEMU waits for us meanwhile, so the target does not begin its own wait for the lease.
Task<Status> ImageDisk::release_patiently() {
  const Instant started = host_.loop().now();
  for (;;) {
    const Status status = co_await hold_->release();
    if (status || leaving_ || failed_with(status, Code::fenced) ||
        host_.loop().now() - started >= patience_for(status.error().code, record_.options)) {
      co_return status;
    }
    co_await host_.loop().sleep(release_retry_interval);
  }
}

// QEMU sends no flush at a switchover, and the next host could not vouch for our writes.
Task<Status> ImageDisk::end_tenure() {
  if (has_unflushed_writes()) CO_TRY(co_await sync());
  // An earlier holder may have removed it, or the guest have switched while it awaited a resume.
  if (record_.writes_through && !is_write_through_noted_ && !is_read_only() && !record_.dead) {
    CO_TRY(co_await note_write_through(true));
  }
  hold_->handle().hand_over();
  record_.token = hold_->handle().token();
  record_.write_count = hold_->handle().write_mark().count;
  save();
  co_return ok();
}

}  // namespace atsfs::vhost
