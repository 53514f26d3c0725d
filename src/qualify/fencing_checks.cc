#include <algorithm>

#include "base/task_group.h"
#include "device/scsi/in_words.h"
#include "qualify/draining.h"

namespace atsfs::qualify {
namespace {

using Action = scsi::ReservationAction;

constexpr uint8_t before = 0x11, late = 0x22;

Extent target_of(const Trial& trial) { return {trial.window.first, MiB / sector_bytes}; }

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

Task<Status> enrol(Trial& trial, Initiator& subject) {
  if (!subject.path().is_connected()) CO_TRY(co_await subject.connect());
  CO_TRY(co_await subject.register_key(subject_key, trial.persistence));
  co_return co_await subject.fill({trial.window.first, 1}, before);
}

Task<Result<Initiator*>> registered_subject(Trial& trial) {
  CO_ASSIGN(Initiator * subject, co_await trial.log_in(1));
  CO_TRY(co_await enrol(trial, *subject));
  co_return subject;
}

Task<Status> reset(Trial& trial) {
  co_return scsi::to_status(co_await trial.judge->path().reset_unit(), "reset the LUN");
}

// An abort that drains would leave the reset nothing to show, so then there is none.
Task<Status> preempt_and_reset(Trial& trial) {
  const Action action = trial.preemption_drains ? Action::preempt : Action::preempt_and_abort;
  Reply reply = co_await trial.judge->send(scsi::reservation_out(action, judge_key, subject_key));
  CO_TRY(scsi::to_status(reply, "preempt a key"));
  co_return co_await reset(trial);
}

Task<Status> log_in_as_a_host_would(Trial& trial, Initiator& session) {
  CO_TRY(co_await session.connect());
  CO_TRY(co_await read_identity(trial.runtime, session.path()));
  CO_ASSIGN(const bool has_key, co_await session.still_has_key(subject_key, trial.persistence));
  if (!has_key) co_return fail(Code::unsupported, "a path loses its key when it logs in again");
  co_return co_await outlast_old_sessions(trial.runtime, session.path());
}

std::string describe_preemption(const DrainTrial& drain) {
  if (drain.has_shown_draining()) {
    return fmt::format("it ended writes in flight in {} of {} rounds, and none landed afterwards",
                       drain.catches(), drain.rounds());
  }
  const std::string doubt = drain.saw_late_write() ? "a write in flight landed afterwards"
                            : drain.silences() > 0
                                ? "it left writes unanswered, which may or may not have ended"
                                : fmt::format("it was seen to end a write in only {} of {} rounds",
                                              drain.catches(), drain.rounds());
  return doubt + ", so each takeover will also reset the LUN";
}

Task<Status> expect_good(Initiator& initiator, const Command& command) {
  co_return scsi::to_status(co_await initiator.send(command), "send " + scsi::in_words(command));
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
  CO_ASSIGN(Initiator * victim, co_await trial.log_in(1));
  DrainTrial drain(trial, trial.options.essentials_only ? 24 : 60);
  while (drain.wants_another_round()) {
    CO_TRY(co_await enrol(trial, *victim));
    CO_TRY(co_await drain.race(*victim, trial.judge->preempt(judge_key, subject_key)));
  }
  if (!victim->path().is_connected()) CO_TRY(co_await victim->connect());
  CO_TRY(co_await expect_kept_out(trial, *victim, "a preempted initiator"));
  CO_ASSIGN(const bool has_key, co_await victim->still_has_key(subject_key, trial.persistence));
  if (has_key) co_return fail(Code::unsupported, "REGISTER accepts a key that was preempted");
  // A recoverer counts on the conflict to learn that somebody else's abort may still be running.
  if (!failed_with(co_await trial.judge->preempt(judge_key, subject_key), Code::denied)) {
    co_return fail(Code::unsupported, "preempting a key that is gone gives no conflict");
  }
  CO_TRY(co_await expect_reserved(trial, "a preemption"));
  trial.preemption_drains = drain.has_shown_draining();
  co_return "the victim can neither read nor write; " + describe_preemption(drain);
}

Task<Observation> check_reset(Trial& trial) {
  CO_ASSIGN(Initiator * subject, co_await registered_subject(trial));
  CO_TRY(co_await reset(trial));
  if (!subject->path().is_connected()) CO_TRY(co_await subject->connect());
  CO_ASSIGN(const bool has_key, co_await subject->still_has_key(subject_key, trial.persistence));
  if (!has_key) co_return fail(Code::unsupported, "a key is gone after a reset");
  CO_TRY(co_await expect_reserved(trial, "a reset"));

  DrainTrial drain(trial, trial.options.essentials_only ? 2 : 10);
  while (drain.wants_another_round()) {
    CO_TRY(co_await enrol(trial, *subject));
    CO_TRY(co_await drain.race(*subject, preempt_and_reset(trial)));
  }
  if (drain.saw_late_write()) {
    co_return fail(Code::unsupported, "a write that was in flight landed afterwards");
  }
  co_return fmt::format(
      "no write landed afterwards in {} rounds; the keys and the reservation outlive it",
      drain.rounds());
}

Task<Observation> check_rejoin(Trial& trial) {
  CO_ASSIGN(Initiator * session, co_await registered_subject(trial));
  DrainTrial drain(trial, trial.options.essentials_only ? 2 : 5);
  while (drain.wants_another_round()) {
    Initiator& old_session = *session;
    CO_ASSIGN(auto path, trial.make_active_path(1));
    session =
        trial.initiators.emplace_back(std::make_unique<Initiator>(trial.runtime, std::move(path)))
            .get();
    CO_TRY(co_await drain.race(old_session, log_in_as_a_host_would(trial, *session)));
    if (co_await old_session.fill({trial.window.first, 1}, late)) {
      co_return fail(Code::unsupported, "the old session can still write after a new login");
    }
  }
  if (drain.saw_late_write()) {
    co_return fail(Code::unsupported,
                   "a write of the old session landed after the new one's first read");
  }
  co_return fmt::format(
      "a new login and a read ended the old session's writes in {} rounds; the key stays",
      drain.rounds());
}

// The checks before this one have had commands refused, as every takeover does.
Task<Observation> check_race_after_fencing(Trial& trial) {
  CO_ASSIGN(Initiator * subject, co_await registered_subject(trial));
  co_return co_await race_after_refusals(trial, {trial.judge, subject, trial.judge, subject});
}

// See journal/bugs/scst-deadlock.md. An SCST with that defect has hung within two rounds.
Task<Observation> check_deadlock(Trial& trial) {
  constexpr int rounds = 1500;
  CO_ASSIGN(Initiator * subject, co_await registered_subject(trial));
  const auto change =
      scsi::reservation_out(Action::register_over_any_key, 0, judge_key, trial.persistence);
  Bytes page(8 * sector_bytes);
  const iovec into = as_iovec(page);
  const Command read = scsi::read(trial.window.first, {&into, 1});
  const auto swap = scsi::compare_and_write(trial.window.first + 1, {}, {}, false);
  CO_TRY(co_await trial.judge->fill({trial.window.first, 8}, 0));
  for (int round = 0; round < rounds; ++round) {
    TaskGroup three(trial.runtime);
    three.spawn(expect_good(*trial.judge, change));
    three.spawn(expect_good(*subject, read));
    three.spawn(expect_good(*subject, swap));
    CO_TRY(co_await three.join());
  }
  co_return fmt::format(
      "a change of keys, a READ and a COMPARE AND WRITE met {} times, and all were answered",
      rounds);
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
