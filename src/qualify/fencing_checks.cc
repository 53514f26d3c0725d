#include <algorithm>

#include "base/task_group.h"
#include "qualify/trial.h"

namespace atsfs::qualify {
namespace {

using Action = scsi::ReservationAction;

constexpr uint8_t before = 0x11, late = 0x22;
constexpr uint64_t burst_writes = 32, burst_write_sectors = 64;

Extent target_of(const Trial& trial) {
  return {trial.window.first, burst_writes * burst_write_sectors};
}

Task<Result<bool>> is_untouched(Trial& trial) {
  CO_ASSIGN(Bytes bytes, co_await trial.judge->read(target_of(trial)));
  co_return std::ranges::count(bytes, before) == std::ssize(bytes);
}

// Whatever the array answers, the data must not change; and each command must be refused.
Task<Status> expect_kept_out(Trial& trial, Initiator& outsider, std::string who) {
  Extent target = target_of(trial);
  CO_TRY(co_await trial.judge->fill(target, before));
  SectorBytes old_bytes, new_bytes, found{};
  old_bytes.fill(before);
  new_bytes.fill(late);
  iovec from = as_iovec(new_bytes), into = as_iovec(found);
  auto swap = scsi::compare_and_write(target.first, old_bytes, new_bytes, false);
  auto unmap = scsi::unmap({&target, 1});
  const std::pair<const char*, Command> attempts[] = {
      {"READ", scsi::read(target.first, {&into, 1})},
      {"COMPARE AND WRITE", swap},
      {"WRITE", scsi::write(target.first, {&from, 1})},
      {"WRITE SAME", scsi::write_zeros(target, false)},
      {"WRITE SAME with its unmap bit", scsi::write_zeros(target, true)},
      {"UNMAP", unmap}};

  std::vector<std::string> admitted;
  for (const auto& [name, command] : attempts) {
    Reply reply = co_await outsider.send(command);
    if (reply.outcome == Outcome::reservation_conflict || scsi::is_rejected(reply)) continue;
    CO_TRY(scsi::to_status(reply, name));
    admitted.emplace_back(name);
  }
  if (!admitted.empty()) {
    co_return fail(Code::unsupported, "{} can still {}", who, fmt::join(admitted, ", "));
  }
  CO_ASSIGN(bool untouched, co_await is_untouched(trial));
  if (!untouched) co_return fail(Code::unsupported, "{} changed data with a refused command", who);
  co_return ok();
}

Task<> write_late(Initiator& subject, Sector first) {
  Bytes bytes(burst_write_sectors * sector_bytes, late);
  iovec piece = as_iovec(bytes);
  Reply reply = co_await subject.path().execute(scsi::write(first, {&piece, 1}));
  // LIO's reset waits until the sender has acknowledged the abort, which any command does.
  if (reply.outcome == Outcome::aborted) co_await subject.path().execute(scsi::inquiry());
}

// Runs `barrier` while the subject has writes in flight. None may land once it has returned.
Task<Status> expect_drained(Trial& trial, Initiator& subject, Task<Status> barrier) {
  Extent target = target_of(trial);
  CO_TRY(co_await trial.judge->fill(target, before));
  TaskGroup burst(trial.runtime);
  for (uint64_t i = 0; i < burst_writes; ++i) {
    burst.spawn(write_late(subject, target.first + i * burst_write_sectors));
  }
  Status status = co_await barrier;
  Result<Bytes> at_barrier = co_await trial.judge->read(target);

  // An array need not answer the commands that it aborted.
  Instant deadline = trial.runtime.now() + 1s;
  while (burst.running() > 0 && trial.runtime.now() < deadline) co_await trial.runtime.sleep(2ms);
  if (burst.running() > 0) subject.path().disconnect();
  CO_TRY(co_await burst.join());
  CO_TRY(status);
  if (!at_barrier) co_return fail(at_barrier.error());
  CO_ASSIGN(Bytes afterwards, co_await trial.judge->read(target));
  if (afterwards != *at_barrier) {
    co_return fail(Code::unsupported, "a write that was in flight landed afterwards");
  }
  co_return ok();
}

Task<Result<Initiator*>> registered_subject(Trial& trial) {
  CO_ASSIGN(Initiator * subject, co_await trial.log_in(1));
  CO_TRY(co_await subject->register_key(subject_key, trial.persistence));
  CO_TRY(co_await subject->fill({trial.window.first, 1}, before));
  co_return subject;
}

Task<Status> preempt_as_a_host_would(Trial& trial) {
  CO_TRY(co_await trial.judge->preempt(judge_key, subject_key));
  if (!trial.lun.preemption_needs_reset) co_return ok();
  co_return scsi::to_status(co_await trial.judge->path().reset_unit(), "reset the LUN");
}

Task<Status> expect_reserved(Trial& trial, std::string after) {
  CO_ASSIGN(bool reserved, co_await trial.judge->is_reserved());
  if (!reserved) co_return fail(Code::unsupported, "the reservation is gone after {}", after);
  co_return ok();
}

}  // namespace

Task<Observation> check_reservation(Trial& trial) {
  Status registered = co_await trial.judge->register_key(judge_key, trial.persistence);
  if (failed_with(registered, Code::unsupported)) {
    trial.persistence = scsi::Persistence::none;  // check_persistence() reports that
    registered = co_await trial.judge->register_key(judge_key, trial.persistence);
  }
  CO_TRY(registered);
  Reply reply = co_await trial.judge->send(scsi::reservation_out(Action::reserve, judge_key, 0));
  CO_TRY(scsi::to_status(reply, "reserve for Exclusive Access, All Registrants"));
  CO_TRY(co_await expect_reserved(trial, "RESERVE"));
  CO_ASSIGN(Initiator * stranger, co_await trial.log_in(1));
  CO_TRY(co_await expect_kept_out(trial, *stranger, "an initiator without a key"));
  co_return "an initiator without a key can neither read nor write";
}

Task<Observation> check_persistence(Trial& trial) {
  if (trial.persistence == scsi::Persistence::none) {
    co_return fail(Code::unsupported, "the array rejects APTPL, so a power loss would end fencing");
  }
  auto command = scsi::report_reservation_capabilities();
  Reply reply = co_await trial.judge->send(command);
  CO_TRY(scsi::to_status(reply, "ask whether APTPL is active"));
  if ((scsi::get_number(command.received(reply), 3, 1) & 1) == 0) {
    co_return fail(Code::unsupported, "the array accepts APTPL, but does not report it active");
  }
  co_return "the array accepts APTPL, and reports it active";
}

Task<Observation> check_preemption(Trial& trial) {
  uint32_t rounds = trial.options.essentials_only ? 1 : 5;
  for (uint32_t round = 0; round < rounds; ++round) {
    CO_ASSIGN(Initiator * victim, co_await registered_subject(trial));
    CO_TRY(co_await expect_drained(trial, *victim, preempt_as_a_host_would(trial)));
    if (!victim->path().is_connected()) CO_TRY(co_await victim->connect());
    CO_TRY(co_await expect_kept_out(trial, *victim, "a preempted initiator"));
    if (co_await victim->still_has_key(subject_key, trial.persistence)) {
      co_return fail(Code::unsupported, "REGISTER accepts a key that was preempted");
    }
  }
  // A recoverer counts on the conflict to learn that somebody else's abort may still be running.
  if (!failed_with(co_await trial.judge->preempt(judge_key, subject_key), Code::denied)) {
    co_return fail(Code::unsupported, "preempting a key that is gone gives no conflict");
  }
  CO_TRY(co_await expect_reserved(trial, "a preemption"));
  co_return fmt::format(
      "no write in flight landed afterwards{}; reads and every kind of write are then refused",
      trial.lun.preemption_needs_reset ? ", given the reset that atsfs adds on LIO" : "");
}

Task<Observation> check_reset(Trial& trial) {
  CO_ASSIGN(Initiator * subject, co_await registered_subject(trial));
  CO_TRY(scsi::to_status(co_await trial.judge->path().reset_unit(), "reset the LUN"));
  if (!subject->path().is_connected()) CO_TRY(co_await subject->connect());
  if (!co_await subject->still_has_key(subject_key, trial.persistence)) {
    co_return fail(Code::unsupported, "a key is gone after a reset");
  }
  CO_TRY(co_await expect_reserved(trial, "a reset"));
  co_return "it completes, and the keys and the reservation outlive it";
}

Task<Observation> check_rejoin(Trial& trial) {
  CO_ASSIGN(Initiator * old_session, co_await registered_subject(trial));
  CO_ASSIGN(auto path, trial.make_path(1));
  Initiator& new_session =
      *trial.initiators.emplace_back(std::make_unique<Initiator>(trial.runtime, std::move(path)));
  CO_TRY(co_await expect_drained(trial, *old_session, new_session.connect()));
  if (!co_await new_session.still_has_key(subject_key, trial.persistence)) {
    co_return fail(Code::unsupported, "a path loses its key when it logs in again");
  }
  if (co_await old_session->fill({trial.window.first, 1}, late)) {
    co_return fail(Code::unsupported, "the old session can still write after a new login");
  }
  co_return "a new login ends the old session and its writes, and keeps the key";
}

// The checks before this one have had commands refused, as every takeover does. For each COMPARE
// AND WRITE that Linux LIO's own backstores refuse, they let one more run at a time, for good.
Task<Observation> check_race_after_fencing(Trial& trial) {
  CO_ASSIGN(Initiator * subject, co_await registered_subject(trial));
  Observation seen = co_await race(trial, {trial.judge, subject, trial.judge, subject});
  if (!failed_with(seen, Code::damaged)) co_return seen;
  co_return fail(Code::unsupported,
                 "{}: COMPARE AND WRITE stops being atomic once the array has refused one. Create "
                 "this LUN anew before any other use",
                 seen.error().message);
}

Task<Observation> check_registrations(Trial& trial) {
  constexpr uint32_t fewest = 4;  // two hosts, a recoverer's spare, and an observer
  CO_ASSIGN(auto keys, co_await trial.judge->keys());
  for (uint32_t identity = 2; keys.size() < trial.options.registrations; ++identity) {
    CO_ASSIGN(Initiator * another, co_await trial.log_in(identity));
    Status status = co_await another->register_key(trial_key(3), trial.persistence);
    another->path().disconnect();
    size_t fitted = keys.size();
    CO_ASSIGN(keys, co_await trial.judge->keys());
    if (status && keys.size() > fitted) continue;
    std::string limit = fmt::format("only {} fit", fitted);
    if (fitted < fewest) co_return fail(Code::no_space, "{}", limit);
    co_return limit + "; each path of each host needs one, and so does each `atsfs status`";
  }
  co_return fmt::format("at least {} fit; each path of each host needs one", keys.size());
}

}  // namespace atsfs::qualify
