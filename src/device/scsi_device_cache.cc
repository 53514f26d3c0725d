// How a ScsiDevice makes each change durable before it answers.
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "device/scsi/scsi.h"
#include "device/scsi_device.h"

namespace atsfs {

Task<Result<Reply>> ScsiDevice::run_durably(Command change, Route route, Extent extent,
                                            Buffers content) {
  bool is_fua_rejected = false;
  for (;;) {
    const bool forced =
        lun_.traits().force_unit_access && scsi::has_fua_bit(change) && !is_fua_rejected;
    if (scsi::has_fua_bit(change)) scsi::set_fua(change, forced && guard("changes_carry_fua"));
    const Disturbances before = forced ? Disturbances{} : paths_.links().disturbances();
    CO_ASSIGN(const Reply reply, co_await run(change, route));
    const bool is_beyond_a_path =
        total_bytes(change.data_out) > paths_.links().max_transfer_bytes();
    if (scsi::is_unsupported(reply) && is_beyond_a_path) co_return reply;
    // Linux LIO takes the bit only while its cache is on.
    if (forced && scsi::is_unsupported(reply) && guard("rejected_fua_is_done_without")) {
      is_fua_rejected = true;
      continue;
    }
    // After a miscompare too, since an earlier copy may have won. Its caller reads the sector.
    const bool has_lost = scsi::is_miscompare(reply);
    if (forced || (reply.outcome != Outcome::good && !has_lost)) co_return reply;
    if (is_fua_rejected) {
      lun_.do_without_fua();
      review_loans();
    }
    if (!guard("change_without_fua_is_flushed")) co_return reply;

    // Whoever makes a claim settles one that has failed, and flushes then.
    const bool is_claim = scsi::is_swap_of(change, extent.first);
    Task<Status> flushing = is_claim ? send_flush(route) : flush_a_change(route);
    CO_TRY(co_await std::move(flushing));
    const Disturbances after = paths_.links().disturbances();
    if (has_lost || after == before || !guard("flush_must_cover_its_change")) co_return reply;
    reached("flush_straddled_disturbance");
    // A read may show what the array has failed to write out, and never will.
    const bool may_believe_a_read =
        after.failures == before.failures || !guard("failed_write_out_is_not_read_away");
    // Always to send it again would never end beside a path that flaps.
    if (may_believe_a_read && guard("change_in_doubt_is_read_back")) {
      if (co_await is_on_lun(extent, content, route.lane)) co_return reply;
    }
  }
}

Task<Result<bool>> ScsiDevice::zero_with_one_flush(std::span<const Extent> extents, Lane lane) {
  std::list<RecentChanges::Change> changes;
  for (const Extent extent : extents) changes.emplace_back(recent_, the_core, extent);
  const Disturbances before = paths_.links().disturbances();
  bool are_all_good = true;
  TaskGroup commands(runtime_);
  for (const Extent extent : extents) commands.spawn(zero_unflushed(extent, lane, are_all_good));
  CO_TRY(co_await commands.join());
  if (!are_all_good) co_return false;
  if (!guard("change_without_fua_is_flushed")) co_return true;
  CO_TRY(co_await flush_a_change(lane));
  co_return paths_.links().disturbances() == before || !guard("flush_must_cover_its_change");
}

Task<Status> ScsiDevice::zero_unflushed(Extent extent, Lane lane, bool& are_all_good) {
  const bool unmaps = lun_.traits().zeroing == Zeroing::unmapping_write_same;
  CO_ASSIGN(const Reply reply, co_await run(scsi::write_zeros(extent, unmaps), lane));
  are_all_good &= reply.outcome == Outcome::good;
  co_return ok();
}

Task<bool> ScsiDevice::is_on_lun(Extent extent, Buffers content, Lane lane) {
  Bytes expected(total_bytes(content)), found;
  gather(content, expected);
  for (uint64_t done = 0; done < extent.sectors;) {
    const uint64_t sectors = std::min(extent.sectors - done, lun_.traits().max_transfer_sectors);
    found.resize(sectors * sector_bytes);
    const iovec into = as_iovec(found);
    const Result<Reply> reply = co_await run(scsi::read(extent.first + done, {&into, 1}), lane);
    if (!reply || reply->outcome != Outcome::good) co_return false;
    const bool is_there = content.empty()
                              ? is_all_zeros(found)
                              : std::ranges::equal(found, std::span(expected).subspan(
                                                              done * sector_bytes, found.size()));
    if (!is_there) co_return false;
    done += sectors;
  }
  co_return true;
}

Task<Status> ScsiDevice::flush(Lane lane) {
  if (!info().volatile_cache) co_return paths_.check_not_ended();
  co_return co_await send_flush(lane);
}

Task<Status> ScsiDevice::send_flush(Route route) {
  CO_ASSIGN(const Reply reply, co_await run(scsi::synchronize_cache(), route));
  // An array that has no cache need not know the command.
  const bool has_no_use_for_it = scsi::is_unsupported(reply) && !info().volatile_cache &&
                                 guard("flush_may_be_unknown_without_a_cache");
  if (reply.outcome == Outcome::good || has_no_use_for_it) co_return ok();
  paths_.links().note_failed_write_out();
  co_return scsi::to_status(reply, "flush the array's cache");
}

Task<Status> ScsiDevice::flush_a_change(Route route) {
  const Status flushed = co_await send_flush(route);
  if (flushed || was_recalled(flushed) || !info().volatile_cache) co_return flushed;
  abandon("the array failed a flush, so it may have lost writes: " + flushed.error().message);
  co_return paths_.check_not_ended();
}

// A write cache can be switched on at any time. Not every array gives notice of that, and on a
// kernel path the notice may go to another program. Only flush() has to know.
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
    review_loans();
  }
  if (!has_skipped_flushes || !paths_.check_not_ended()) co_return;
  spdlog::warn("the array has switched its write cache on");
}

Task<> ScsiDevice::keep_lending() {
  while (paths_.check_not_ended()) {
    review_loans();
    co_await paths_.changed().wait();
  }
}

void ScsiDevice::review_loans() {
  const bool has_fua = lun_.traits().force_unit_access || !guard("worker_writes_need_fua");
  paths_.lend(lun_.traits().max_transfer_sectors * sector_bytes, has_fua, info().volatile_cache);
}

}  // namespace atsfs
