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

Task<Observation> zero_and_verify(Trial& trial, Device& device) {
  // It begins and ends inside a granule, and its neighbours must survive.
  constexpr uint64_t margin = 3;
  constexpr uint8_t pattern = 0x5A;
  Extent inner{trial.window.first + margin, trial.window.sectors - 2 * margin};
  CO_TRY(co_await trial.judge->fill(trial.window, pattern));
  CO_TRY(co_await device.flush(Lane::data));

  Instant start = trial.runtime.now();
  CO_TRY(co_await device.zero({&inner, 1}, Lane::data));
  CO_TRY(co_await device.flush(Lane::data));
  std::chrono::duration<double> took = std::max<Duration>(trial.runtime.now() - start, 1us);

  std::string means = trial.traits.unmap_zeros ? "UNMAP" : "writing zeros";
  Bytes expected(trial.window.sectors * sector_bytes, pattern);
  std::fill_n(expected.begin() + margin * sector_bytes, inner.sectors * sector_bytes, 0);
  CO_ASSIGN(Bytes found, co_await trial.judge->read(trial.window));
  if (found != expected) {
    co_return fail(Code::unsupported, "{} did not leave zeros in exactly the sectors named", means);
  }
  if (trial.options.essentials_only) co_return "by " + means;
  co_return fmt::format("by {}, at {}/s: thin images cannot grow faster for long", means,
                        format_size(uint64_t(double(expected.size()) / took.count())));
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

Task<Observation> check_compare_and_write(Trial& trial) {
  CO_TRY(co_await trial.judge->fill({trial.window.first, 1}, 0));
  SectorBytes almost = counter_at(0);
  almost.back() = 1;
  CO_ASSIGN(bool won, co_await try_swap(trial, *trial.judge, almost, counter_at(7)));
  CO_ASSIGN(uint64_t counter, co_await read_counter(trial, *trial.judge));
  if (won || counter != 0) co_return fail(Code::unsupported, "it wrote despite a difference");

  std::vector<Initiator*> racers{trial.judge};
  uint32_t sessions = trial.options.essentials_only ? 4 : 8;
  for (uint32_t identity = 1; identity < sessions; ++identity) {
    CO_ASSIGN(racers.emplace_back(), co_await trial.log_in(identity));
  }
  co_return co_await race(trial, racers);
}

// Through the Device that a host would use, so that it chooses the same commands.
Task<Observation> check_zeroing(Trial& trial) {
  std::vector<std::unique_ptr<Path>> paths;
  CO_ASSIGN(paths.emplace_back(), trial.make_path(1));
  CO_ASSIGN(auto device, co_await open_paths(trial.runtime, std::move(paths)));
  trial.interrupt = [&device] { device->abandon("the array does not answer"); };
  Observation observation = co_await zero_and_verify(trial, *device);
  trial.interrupt = nullptr;
  co_await device->close();
  co_return observation;
}

}  // namespace atsfs::qualify
