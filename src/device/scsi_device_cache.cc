// How a ScsiDevice keeps its acknowledged writes when the array loses its cache.
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "device/scsi/scsi.h"
#include "device/scsi_device.h"

namespace atsfs {

Task<Status> ScsiDevice::flush(Lane lane) {
  if (!info().volatile_cache) co_return paths_.check_not_ended();
  const UnflushedLog::Mark covered = unflushed_.end();
  const uint64_t unlogged = unlogged_;
  CO_ASSIGN(Reply reply, co_await run(scsi::synchronize_cache(), lane, Order::after_resent_writes));
  CO_TRY(judge_flush(reply));
  unflushed_.note_flush(covered);
  unlogged_and_flushed_ = std::max(unlogged_and_flushed_, unlogged);
  ATSFS_ASSERT(unlogged_and_flushed_ <= unlogged_);
  co_return ok();
}

bool ScsiDevice::log(Extent extent, Buffers data, Lane lane, Label label) {
  if (!info().volatile_cache) {
    ++unlogged_;
    return true;
  }
  // A login has only just told of the cache. A resend of this write would undo a worker's later
  // one.
  const bool workers_must_stop = workers_may_write_ && guard("logged_write_ends_workers_writes");
  if (workers_must_stop) review_loans();
  // Only a flush empties the log. If a later login said that there is no cache, none would come.
  if (guard("supposed_cache_is_kept")) lun_.rely_on_cache();
  // Once this host is drained, another may finish its recoveries, and others write there.
  const bool is_own = lane != Lane::recovery || !guard("recovery_writes_are_not_inherited");
  const bool is_kept = unflushed_.add(extent, data, is_own, label);
  if (!is_kept) reached("no_room_to_save_a_write");
  flush_early_if_due();
  const bool needs_flush = !is_kept && guard("unsaved_write_is_flushed");
  return !needs_flush;
}

// A write cache can be switched on at any time. Not every array gives notice of that, and on a
// kernel path the notice may go to another program.
Task<> ScsiDevice::watch_for_a_cache() {
  constexpr Duration interval = 1s;
  bool has_skipped_flushes = false;
  while (lun_.traits().write_cache != true && paths_.check_not_ended()) {
    has_skipped_flushes |= !info().volatile_cache;
    co_await abandoned_.wait_for(interval);
    const bool must_ask = !info().volatile_cache && guard("cache_mode_is_watched");
    if (!must_ask) continue;
    const auto command = scsi::read_caching_mode();
    const Result<Reply> reply = co_await paths_.send(command, Lane::background);
    if (!reply || reply->outcome != Outcome::good) continue;
    LunTraits traits = lun_.traits();
    traits.apply_caching(command.received(*reply));
    lun_.adopt(traits);
  }
  review_loans();
  if (!has_skipped_flushes || !paths_.check_not_ended()) co_return;
  spdlog::warn("the array has switched its write cache on; flushes are sent from now on");
  if (Status flushed = co_await flush(Lane::metadata); !flushed) {
    abandon("the array may have lost writes: " + flushed.error().message);
  }
}

Status ScsiDevice::judge_flush(const Reply& reply) {
  Status status = scsi::to_status(reply, "flush the array's cache");
  if (status) return status;
  // The array may have dropped what it could not save.
  const bool is_all_logged =
      unlogged_ == unlogged_and_flushed_ || !guard("failed_flush_of_unlogged_writes_is_final");
  unflushed_.note_failed_flush(is_all_logged);
  if (!is_all_logged) {
    abandon("the array may have lost writes: " + status.error().message);
    return paths_.check_not_ended();
  }
  note_disturbance();
  return status;
}

Task<Status> ScsiDevice::forget_recovery_writes() {
  unflushed_.forget_recovery_writes();
  while (resending_ && guard("yield_outwaits_a_resend")) co_await caught_up_.wait();
  co_return paths_.check_not_ended();
}

void ScsiDevice::note_disturbance() {
  if (!guard("lost_writes_are_resent")) return;
  disturbances_ += info().volatile_cache;
  if (!resending_ && !unflushed_.empty()) {
    resending_ = true;
    tasks_.spawn(resend_unflushed());
  }
  review_loans();
}

Task<> ScsiDevice::keep_lending() {
  while (paths_.check_not_ended()) {
    review_loans();
    co_await paths_.changed().wait();
  }
}

void ScsiDevice::review_loans() {
  const bool with_writes = !info().volatile_cache || !guard("worker_writes_need_a_protected_cache");
  // We cannot know whether they have written, and none of it is in the log.
  if (!with_writes && std::exchange(workers_may_write_, false)) ++unlogged_;
  const bool workers_must_wait = resending_ && guard("no_loan_during_a_resend");
  if (workers_must_wait) return paths_.recall_loans();
  const bool has_lent = paths_.lend(lun_.traits().max_transfer_sectors * sector_bytes, with_writes);
  workers_may_write_ |= has_lent && with_writes;
}

Task<> ScsiDevice::resend_unflushed() {
  constexpr Duration pause_for_room = 100ms;
  reached("unflushed_writes_resent");
  co_await runtime_.yield();  // the PathSet is in the middle of a change

  Status status;
  for (bool has_warned = false;;) {
    const uint64_t disturbances = disturbances_;
    status = co_await resend_all();
    // A thin array that is full takes them once it is given room, so that is an outage.
    const bool waits_for_room =
        failed_with(status, Code::no_space) && guard("resend_waits_for_room");
    if (waits_for_room) {
      if (!std::exchange(has_warned, true)) {
        spdlog::warn("the array has no space for writes that it may have lost; all I/O waits");
      }
      co_await abandoned_.wait_for(pause_for_room);
    } else if (!status || disturbances == disturbances_) {
      break;
    }
  }

  if (!status) {
    abandon(fmt::format("the array may have lost writes, and they cannot be sent again: {}",
                        status.error().message));
  }
  resending_ = false;
  review_loans();
  caught_up_.notify_all();
}

// It stops early if the array is disturbed again.
Task<Status> ScsiDevice::resend_all() {
  ATSFS_ASSERT(resending_);
  constexpr size_t max_commands = 32;
  const uint64_t disturbances = disturbances_;
  CO_TRY(co_await paths_.look_for_a_rollback());
  TaskGroup resends(runtime_);
  std::vector<Extent> zeroed;
  for (Piece piece : unflushed_.newest_content()) {
    co_await resends.wait_until_fewer_than(max_commands);
    if (disturbances != disturbances_) break;
    if (piece.data) {
      resends.spawn(resend(piece));
    } else {
      zeroed.push_back(piece.extent);
    }
  }
  resends.spawn(zero_extents(zeroed, std::nullopt));
  co_return co_await resends.join();
}

Task<Status> ScsiDevice::resend(Piece piece) {
  for (uint64_t done = 0; done < piece.extent.sectors;) {
    // The LUN may take less in one command than it did the first time.
    uint64_t sectors = std::min(piece.extent.sectors - done, lun_.traits().max_transfer_sectors);
    iovec data = as_iovec({piece.data + done * sector_bytes, sectors * sector_bytes});
    Command command = scsi::write(piece.extent.first + done, {&data, 1});
    CO_ASSIGN(Reply reply, co_await paths_.send(command, Lane::data));
    if (is_too_long(reply, {&data, 1})) continue;
    CO_TRY(scsi::to_status(reply, "write to the LUN"));
    done += sectors;
  }
  co_return ok();
}

// Flushing at half of the limit means that writers seldom meet the limit.
void ScsiDevice::flush_early_if_due() {
  if (unflushed_.memory_bytes() >= options_.unflushed_limit_bytes / 2 &&
      !std::exchange(flushing_early_, true)) {
    tasks_.spawn(flush_early());
  }
}

Task<> ScsiDevice::flush_early() {
  ATSFS_ASSERT(flushing_early_);
  // On failure the log stays as it is, and a writer that finds it full meets the error itself.
  (void)co_await flush(Lane::metadata);
  flushing_early_ = false;
  caught_up_.notify_all();
}

Task<Status> ScsiDevice::make_room_in_log(Lane lane) {
  // A replay flushes what it writes, in a wait that it can give up.
  const bool is_exempt = lane == Lane::recovery && guard("replay_waits_for_no_room");
  if (lane == Lane::control || is_exempt) co_return ok();
  reached("unflushed_log_full");
  while (log_is_full()) {
    if (flushing_early_) {
      co_await caught_up_.wait();
    } else {
      CO_TRY(co_await flush(lane));
    }
  }
  co_return ok();
}

}  // namespace atsfs
