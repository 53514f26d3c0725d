#include <algorithm>

#include "base/task_group.h"
#include "device/open_paths.h"
#include "qualify/trial.h"

namespace atsfs::qualify {
namespace {

SectorBytes counter_at(uint64_t value) {
  SectorBytes bytes{};
  scsi::put_number(bytes, 0, 8, value);
  scsi::put_number(bytes, sector_bytes - 8, 8, value);  // so that half a comparison shows
  return bytes;
}

Task<Result<uint64_t>> read_counter(Trial& trial, Initiator& initiator) {
  CO_ASSIGN(Bytes bytes, co_await initiator.read({trial.window.first, 1}));
  co_return scsi::get_number(bytes, 0, 8);
}

Task<Result<bool>> try_swap(Trial& trial, Initiator& initiator, SectorBytes from, SectorBytes to) {
  return initiator.compare_and_write(trial.window.first, from, to, trial.traits.force_unit_access);
}

Task<Status> try_increment(Trial& trial, Initiator& racer, uint64_t value, uint32_t& winners) {
  CO_ASSIGN(bool won, co_await try_swap(trial, racer, counter_at(value), counter_at(value + 1)));
  winners += won;
  co_return ok();
}

// An array may allow a host only a few sessions. Those that fit then send several commands each.
Task<Result<std::vector<Initiator*>>> gather_racers(Trial& trial) {
  std::vector<Initiator*> racers{trial.judge};
  const uint32_t wanted = trial.options.essentials_only ? 4 : 8;
  while (racers.size() < wanted) {
    const Result<Initiator*> racer = co_await trial.log_in(uint32_t(racers.size()));
    if (failed_with(racer, Code::busy) && racers.size() >= 2) break;
    CO_ASSIGN(racers.emplace_back(), racer);
  }
  for (size_t next = 0; racers.size() < wanted; ++next) racers.push_back(racers[next]);
  co_return racers;
}

void dismiss(const Trial& trial, std::span<Initiator* const> racers) {
  for (Initiator* racer : racers) {
    if (racer != trial.judge) racer->path().disconnect();
  }
}

const char* name_of(Zeroing means) {
  switch (means) {
    case Zeroing::unmapping_write_same:
      return "WRITE SAME with its unmap bit";
    case Zeroing::write_same:
      return "WRITE SAME";
    case Zeroing::plain_writes:
      return "plain writes";
  }
}

// How long it took, if it left zeros in exactly those sectors of the window.
Task<Result<Duration>> zero_exactly(Trial& trial, Device& device, std::span<const Extent> extents) {
  constexpr uint8_t pattern = 0x5A;
  CO_TRY(co_await trial.judge->fill(trial.window, pattern));
  CO_TRY(co_await device.flush(Lane::data));

  const Instant start = trial.runtime.now();
  CO_TRY(co_await device.zero(extents, Lane::data));
  CO_TRY(co_await device.flush(Lane::data));
  const Duration took = std::max<Duration>(trial.runtime.now() - start, 1us);

  Bytes expected(trial.window.sectors * sector_bytes, pattern);
  for (Extent extent : extents) {
    std::fill_n(&expected[(extent.first - trial.window.first) * sector_bytes],
                extent.sectors * sector_bytes, 0);
  }
  CO_ASSIGN(Bytes found, co_await trial.judge->read(trial.window));
  if (found == expected) co_return took;
  co_return fail(Code::unsupported, "{} did not leave zeros in exactly the sectors named",
                 name_of(device.info().zeroing));
}

// A target that treats the request as advice may skip parts of a granule, or one command in many.
std::vector<Extent> many_small_extents(Extent window) {
  constexpr uint64_t count = 128;
  const uint64_t stride = window.sectors / count;
  std::vector<Extent> extents;
  for (uint64_t index = 0; index < count; ++index) {
    const Sector first = window.first + index * stride;
    extents.push_back(index % 2 ? Extent{first + 1, index % (stride - 2) + 1}
                                : Extent{first, stride / 2});
  }
  return extents;
}

Task<Observation> zero_and_verify(Trial& trial, Device& device) {
  CO_TRY(co_await zero_exactly(trial, device, many_small_extents(trial.window)));
  // It begins and ends inside a granule, and its neighbours must survive.
  constexpr uint64_t margin = 3;
  const Extent inner{trial.window.first + margin, trial.window.sectors - 2 * margin};
  CO_ASSIGN(std::chrono::duration<double> took, co_await zero_exactly(trial, device, {&inner, 1}));

  const DeviceInfo& lun = device.info();
  std::string seen = fmt::format("by {}", name_of(lun.zeroing));
  if (!trial.options.essentials_only) {
    seen += fmt::format(", at {}/s: thin images cannot grow faster for long",
                        format_size(uint64_t(double(inner.sectors * sector_bytes) / took.count())));
  }
  if (!lun.zeroing_unmaps() && !lun.takes_unmap) seen += "; the array gets no freed space back";
  co_return seen;
}

}  // namespace

Task<Observation> race(Trial& trial, std::vector<Initiator*> racers) {
  CO_TRY(co_await trial.judge->fill({trial.window.first, 1}, 0));
  uint64_t races = trial.options.essentials_only ? 50 : 300;
  for (uint64_t value = 0; value < races; ++value) {
    uint32_t winners = 0;
    TaskGroup tries(trial.runtime);
    for (Initiator* racer : racers) tries.spawn(try_increment(trial, *racer, value, winners));
    CO_TRY(co_await tries.join());
    if (winners != 1) co_return fail(Code::damaged, "one race had {} winners", winners);
  }
  CO_ASSIGN(uint64_t counter, co_await read_counter(trial, *trial.judge));
  if (counter != races) co_return fail(Code::unsupported, "a winner's write cannot be read back");
  co_return fmt::format("{} races between {} commands had one winner each", races, racers.size());
}

// Every lost race is a failed command, so what the array does after one matters.
Task<Observation> check_error_handling(Trial& trial) {
  auto command = scsi::read_control_mode();
  const Reply reply = co_await trial.judge->send(command);
  if (scsi::is_rejected(reply))
    co_return "it has no control page, so the standard's defaults apply";
  CO_TRY(scsi::to_status(reply, "read the control mode page"));
  const auto mode = command.received(reply);
  const size_t page = 8 + scsi::get_number(mode, 6, 2);
  const char* advice = "give this host the array's profile for Linux";
  if (scsi::get_number(mode, page + 3, 1) & 0x06) {
    co_return fail(Code::unsupported, "a failed command aborts others (QERR); {}", advice);
  }
  if (scsi::get_number(mode, page + 4, 1) & 0x30) {
    co_return fail(Code::unsupported, "notices stay until they are fetched (UA_INTLCK_CTRL); {}",
                   advice);
  }
  co_return "a failed command affects no other";
}

Task<Observation> check_compare_and_write(Trial& trial) {
  CO_TRY(co_await trial.judge->fill({trial.window.first, 1}, 0));
  SectorBytes almost = counter_at(0);
  almost.back() = 1;
  CO_ASSIGN(bool won, co_await try_swap(trial, *trial.judge, almost, counter_at(7)));
  CO_ASSIGN(uint64_t counter, co_await read_counter(trial, *trial.judge));
  if (won || counter != 0) co_return fail(Code::unsupported, "it wrote despite a difference");

  CO_ASSIGN(const auto racers, co_await gather_racers(trial));
  const Observation seen = co_await race(trial, racers);
  dismiss(trial, racers);
  co_return seen;
}

// For each COMPARE AND WRITE that Linux LIO's own backstores refuse, they let one more run at a
// time, for good.
Task<Observation> race_after_refusals(Trial& trial, std::vector<Initiator*> racers) {
  Observation seen = co_await race(trial, std::move(racers));
  if (!failed_with(seen, Code::damaged)) co_return seen;
  co_return fail(Code::unsupported,
                 "{}: COMPARE AND WRITE stops being atomic once the array has refused one. Create "
                 "this LUN anew before any other use. If the array is Linux LIO, {}",
                 seen.error().message, leave_lios_backstore);
}

// With timed fencing no reservation has a command refused, so the notice of a reset must do that.
// A race can miss the defect, and a mount goes by the array's name, so the name is enough here too.
Task<Observation> check_race_after_a_notice(Trial& trial) {
  if (trial.lun.has_lios_own_backstore())
    co_return fail(Code::unsupported, "{}; {}", for_one_host, leave_lios_backstore);
  CO_ASSIGN(const auto racers, co_await gather_racers(trial));
  CO_TRY(scsi::to_status(co_await trial.judge->path().reset_unit(), "reset the LUN"));
  for (Initiator* racer : racers) {
    if (!racer->path().is_connected()) CO_TRY(co_await racer->connect());
    CO_TRY(co_await try_swap(trial, *racer, counter_at(0), counter_at(0)));
  }
  const Observation seen = co_await race_after_refusals(trial, racers);
  dismiss(trial, racers);
  co_return seen;
}

// Through the Device that a host would use, so that it chooses the same commands.
Task<Observation> check_zeroing(Trial& trial) {
  std::vector<std::unique_ptr<Path>> paths;
  CO_ASSIGN(paths.emplace_back(), trial.make_active_path(1));
  CO_ASSIGN(auto device, co_await open_paths(trial.runtime, std::move(paths)));
  trial.interrupt = [&device] { device->abandon("the array does not answer"); };
  Observation observation = co_await zero_and_verify(trial, *device);
  trial.interrupt = nullptr;
  co_await device->close();
  co_return observation;
}

}  // namespace atsfs::qualify
