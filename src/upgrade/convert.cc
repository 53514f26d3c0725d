#include "upgrade/convert.h"

#include "base/hooks.h"
#include "upgrade/old_slots.h"
#include "upgrade/steps.h"
#include "upgrade/superblocks.h"
#include "volume/attach.h"

namespace atsfs {
namespace {

constexpr uint8_t finished = 0, announced = 1, first_step = 2;

class Conversion {
 public:
  Conversion(Runtime& runtime, Device& device, Key key, Superblocks superblocks,
             ConversionProgress progress)
      : key_(key),
        superblocks_(std::move(superblocks)),
        session_(runtime, device, superblocks_.volume()),
        progress_(std::move(progress)) {}

  // What can be seen without a write.
  Task<Status> check(bool is_reserved);
  Task<Status> run();

 private:
  Task<Status> go_through_stages();
  Task<Status> require_steps_can_run();
  Task<Status> withdraw_unless(Task<Status> condition);
  Task<Status> fence_others();
  Task<Status> stay_confirmed();

  Key key_;
  Superblocks superblocks_;
  Session session_;
  ConversionProgress progress_;
};

Task<Status> Conversion::check(bool is_reserved) {
  const Superblock& superblock = session_.superblock();
  if (session_.geometry().end().value > session_.device().info().sectors) {
    co_return fail(Code::invalid, "the LUN is smaller than the volume on it; restore its size");
  }
  if (superblock.under_repair) {
    co_return fail(Code::busy, "a repair has not finished; run the old 'atsfs check --repair'");
  }
  if (!superblocks_.was_format_one()) co_return ok();
  if (!is_reserved && !superblock.timed_fencing) {
    co_return fail(Code::denied,
                   "the LUN has lost its reservation, so hosts cannot be fenced; with the old "
                   "atsfs, mount once with --restore-reservation, and unmount");
  }
  co_return co_await format_one::require_idle_slots(session_);
}

Task<Status> Conversion::run() {
  const Status status = co_await go_through_stages();
  session_.fence("the conversion has ended");
  (void)co_await session_.background().join();
  co_return status;
}

Task<Status> Conversion::go_through_stages() {
  const uint8_t found = std::max(session_.superblock().conversion_stage, announced);
  CO_TRY(co_await superblocks_.write(found, key_));
  if (session_.superblock().timed_fencing && guard("overtaken_conversion_stops")) {
    session_.confirm_until(Instant::min());
    session_.background().spawn(stay_confirmed());
  }
  // This look spares the guests of a host that has just mounted. Closing the slots decides.
  if (found == announced) {
    CO_TRY(co_await withdraw_unless(format_one::require_idle_slots(session_)));
  }
  if (guard("conversion_fences_hosts")) CO_TRY(co_await fence_others());
  if (found == announced) {
    CO_TRY(co_await withdraw_unless(format_one::close_slots(session_)));
    CO_TRY(co_await withdraw_unless(require_steps_can_run()));
  }

  const auto steps = conversion_steps();
  for (size_t step = std::max(found, first_step) - first_step; step < steps.size(); ++step) {
    CO_TRY(co_await superblocks_.write(first_step + step, key_));
    progress_(steps[step].what);
    CO_TRY(co_await steps[step].run(session_));
    CO_TRY(co_await session_.flush(Lane::metadata));
  }
  co_return co_await superblocks_.finish(session_);
}

Task<Status> Conversion::require_steps_can_run() {
  for (const ConversionStep& step : conversion_steps()) {
    if (step.check) CO_TRY(co_await step.check(session_));
  }
  co_return ok();
}

Task<Status> Conversion::withdraw_unless(Task<Status> condition) {
  const Status holds = co_await condition;
  if (holds || session_.is_fenced()) co_return holds;
  CO_TRY(co_await format_one::reopen_slots(session_));
  CO_TRY(co_await superblocks_.restore_format_one());
  co_return holds;
}

// Each of them registers before it reads the superblock, so it has seen our mark or has a key.
Task<Status> Conversion::fence_others() {
  const Superblock& superblock = session_.superblock();
  if (superblock.timed_fencing) {
    const Duration wait = superblock.grace() + superblock.max_io_delay;
    progress_(fmt::format("waiting {} for other hosts' last writes", format_duration(wait)));
    CO_TRY(co_await session_.sleep(wait));
  } else {
    Device& device = session_.device();
    CO_ASSIGN(const auto keys, co_await device.registered_keys());
    for (Key other : keys) {
      if (other != key_) CO_TRY(co_await device.preempt(other));
    }
    CO_TRY(co_await device.reset());  // not every array's preemption drains
  }
  co_return co_await session_.flush(Lane::metadata);
}

// With no key to lose, a conversion writes only while it has lately seen that it is still the one.
Task<Status> Conversion::stay_confirmed() {
  for (;;) {
    const Instant sent = session_.runtime().now();
    CO_ASSIGN(const Bytes bytes,
              co_await session_.read_table(superblock_address, 1, Lane::control));
    const auto volume = decode_superblock(bytes, superblock_address);
    if (!volume || volume->superblock.converter != key_.value) {
      co_return session_.fence(overtaken_by_another_upgrade().message);
    }
    session_.confirm_until(sent + session_.confirmation_span());
    CO_TRY(co_await session_.sleep(session_.beat_interval()));
  }
}

}  // namespace

Task<Result<bool>> convert_volume(Runtime& runtime, Device& device, ConversionProgress progress) {
  const Key key = make_key(KeyKind::host, runtime.random());
  CO_ASSIGN(const bool is_reserved, co_await register_if_reserved(device, key));
  auto found = co_await Superblocks::read(device);
  Status allowed = found ? ok() : fail(found.error());
  if (found &&
      (found->was_format_one() || found->volume().superblock.conversion_stage != finished)) {
    const bool needs_key = !is_reserved && !found->volume().superblock.timed_fencing;
    Conversion conversion(runtime, device, key, std::move(*found), std::move(progress));
    allowed = co_await conversion.check(is_reserved);
    if (allowed) {
      if (needs_key) {  // the array has lost the reservation since an earlier run began
        CO_TRY(co_await device.register_key(key));
        CO_TRY(co_await device.reserve());
      }
      CO_TRY(co_await conversion.run());
      (void)co_await device.unregister_key();
      co_return true;
    }
  }
  if (is_reserved) (void)co_await device.unregister_key();
  CO_TRY(allowed);
  co_return false;
}

}  // namespace atsfs
