// A command's way from the fabric to its reply. Each step passes to the next, at once or by timer.
#include "san/model/engine.h"
#include "san/model/sense.h"

namespace atsfs::san {
namespace {

constexpr size_t max_jobs_per_session = 4096;

uint64_t sectors_of(const Decoded& command) {
  uint64_t sectors = 0;
  for (SectorRange range : command.ranges()) sectors += range.count;
  return sectors;
}

bool ignores_attentions(Opcode opcode) {
  return opcode == Opcode::inquiry || opcode == Opcode::report_luns ||
         opcode == Opcode::request_sense;
}

// Resets, changes of parameters, and some that mean nothing to atsfs.
Sense any_attention(Runtime& runtime) {
  constexpr uint16_t codes[] = {0x2800, 0x2900, 0x2901, 0x2902, 0x2903, 0x2904, 0x2905, 0x2906,
                                0x2907, 0x2A01, 0x2A03, 0x2A04, 0x2A05, 0x2A06, 0x2A09, 0x2F00,
                                0x2F02, 0x3807, 0x3F01, 0x3F03, 0x3F0E, 0x5D00, 0x8001};
  return {sense::unit_attention, codes[runtime.random() % std::size(codes)]};
}

}  // namespace

Engine::Engine(Runtime& clock, Options chosen, std::unique_ptr<Store> store)
    : runtime(clock),
      options(chosen),
      reservations(options, store->saved_reservations()),
      medium(std::move(store), options) {}

Engine::~Engine() {
  std::lock_guard exclusive(lock);
  for (auto& [nexus, session] : sessions) {
    for (auto& [id, job] : session->jobs) job->stage = Job::Stage::ended;
    session->jobs.clear();  // each points back at the session
    session->parked.clear();
    for (const JobHandle& job : session->inherited) job->session->jobs.clear();
  }
}

void Engine::arrive(const JobHandle& job) {
  Session& session = *job->session;
  if (!session.connected) return job->complete({.delivered = false});
  Counter& counter = session.counters[size_t(job->decoded.operation)];
  ++counter.commands;
  counter.sectors += sectors_of(job->decoded);
  if (session.jobs.size() >= max_jobs_per_session &&
      job->decoded.operation != Operation::management) {
    ++counter.failed;
    return job->complete({.status = ScsiStatus::task_set_full});
  }
  session.jobs.emplace_hint(session.jobs.end(), job->id, job);
  job->sent_at = runtime.now();
  job->key_when_sent = session.access.key;
  if (interceptor) job->treatment = interceptor(job->view());
  if (job->treatment.lacks_fua) job->decoded.force_unit_access = false;
  Duration delay = draw(options.fabric_delay) + time_on_link(inbound_, job->request.data.size());
  if (const auto* slow = faults.take(Effect::slow, session.nexus, session.id, &job->decoded)) {
    delay += slow->fault.delay;
  }
  after(delay, job, &Engine::leave_fabric);
}

void Engine::leave_fabric(const JobHandle& job) {
  if (!hold(*job, Effect::hold_in_fabric)) accept(job);
}

bool Engine::waits_for_old_session(const Job& job) const {
  if (job.session->handover != Session::Handover::draining) return false;
  if (options.login_wait == LoginWait::commands) {
    return opcode_of(job.request.cdb) != Opcode::test_unit_ready;
  }
  return !job.decoded.ranges().empty() && job.session->access.allows(job.decoded.need);
}

std::optional<Reply> Engine::reason_to_refuse(Job& job) {
  bool always_answered = ignores_attentions(opcode_of(job.request.cdb));
  if (!find_place(job)) return Reply{.status = ScsiStatus::task_set_full};
  if (suffers(job, Effect::busy)) return Reply{.status = ScsiStatus::busy};
  if (suffers(job, Effect::aca_active)) return Reply{.status = ScsiStatus::aca_active};
  const bool is_test = opcode_of(job.request.cdb) == Opcode::test_unit_ready;
  const bool conflicts =
      !job.session->access.allows(options.eager_conflicts && is_test ? Need::reading
                                                                     : job.decoded.need) &&
      !(job.decoded.operation == Operation::write && suffers(job, Effect::ignore_keys));
  if (!always_answered) {
    if (job.request.lun != 0) return refusal(sense::logical_unit_not_supported);
    if (conflicts && options.eager_conflicts) return conflict();
    if (auto attention = job.session->take_attention()) return refusal(*attention);
    if (suffers(job, Effect::notice)) return refusal(any_attention(runtime));
  }
  if (auto refused = refusal_by_port(job)) return refused;
  if (conflicts) return conflict();
  if (job.decoded.error) return refusal(*job.decoded.error);
  if (auto refused = always_answered ? std::nullopt : odd_refusal(job)) return refused;
  if (suffers(job, Effect::target_failure)) {
    if (runtime.random() % 2 == 0) return Reply{.target_failed = true};
    job.complete({.target_failed = true});
  }
  if (!job.request.data.empty() && job.decoded.operation != Operation::write &&
      suffers(job, Effect::short_transfer)) {
    return Reply{.unmoved_bytes = uint32_t(job.request.data.size())};
  }
  return {};
}

// The only place where the reservation is checked.
void Engine::accept(const JobHandle& job) {
  Operation operation = job->decoded.operation;
  job->key_when_accepted = job->session->access.key;
  if (operation == Operation::management) return manage(job);
  if (faults.is_in_force(Effect::no_lun, job->session->nexus, job->session->id))
    job->request.lun = 1;
  if (waits_for_old_session(*job)) return job->session->parked.push_back(job);
  if (std::optional<Reply> refused = reason_to_refuse(*job)) {
    job->stage = Job::Stage::executed;
    job->reply = std::move(*refused);
    if (operation == Operation::compare_and_write && options.refusal_ends_atomicity)
      is_atomic_ = false;
    record(EventKind::refused, *job);
    return send_reply(job);
  }
  job->stage = Job::Stage::inside;
  if (operation == Operation::compare_and_write && (options.loose_compare_and_write || !is_atomic_))
    compare_early(*job);
  Duration service = draw(options.service_delay);
  service += time_in_controller(operation);
  if (operation == Operation::compare_and_write && options.compare_lock_time > Duration::zero())
    service += comparing_.occupy(runtime.now(), options.compare_lock_time);
  if (operation == Operation::unmap || operation == Operation::write_same) {
    uint64_t sectors = std::min(sectors_of(job->decoded), options.bytes / sector_bytes);
    service += time_to_zero(sectors * sector_bytes);
  }
  after(service, job, &Engine::leave_queue);
}

// A PERSISTENT RESERVE OUT takes its time even if it changes nothing, or ends in a conflict.
Duration Engine::time_in_controller(Operation operation) {
  const bool are_keys_slow = options.key_change_time > Duration::zero();
  if (are_keys_slow && operation == Operation::reserve_out) {
    return controller_.occupy(runtime.now(), options.key_change_time);
  }
  if (options.commands_per_second > 0) {
    return controller_.join(runtime.now(), 1, options.commands_per_second);
  }
  return are_keys_slow ? controller_.occupy(runtime.now(), {}) : Duration::zero();
}

// With a limit on the rate, zeroings queue for it in the order in which they were accepted.
Duration Engine::time_to_zero(uint64_t bytes) {
  Duration alone = options.zeroing_per_mib * int64_t(divide_up(bytes, MiB));
  if (options.zeroing_bytes_per_second == 0) return alone;
  return std::max(alone, zeroing_.join(runtime.now(), bytes, options.zeroing_bytes_per_second));
}

Duration Engine::time_on_link(Bottleneck& direction, uint64_t data_bytes) {
  constexpr uint64_t header_bytes = 128;
  if (options.link_bytes_per_second == 0) return {};
  return direction.join(runtime.now(), header_bytes + data_bytes, options.link_bytes_per_second);
}

Duration Engine::Bottleneck::join(Instant now, uint64_t units, uint64_t per_second) {
  const double seconds = std::min(double(units) / double(per_second), 3600.0);
  return occupy(now, std::chrono::duration_cast<Duration>(seconds * 1s));
}

Duration Engine::Bottleneck::occupy(Instant now, Duration length) {
  std::lock_guard exclusive(mutex);
  free_at = std::max(free_at, now) + length;
  return free_at - now;
}

// A command has its place until it has been executed, and the reply may wait without one.
bool Engine::find_place(Job& job) {
  if (options.task_set_size == 0) return true;
  job.has_place = true;
  return ++places_taken_ <= options.task_set_size;
}

void Engine::leave_place(Job& job) {
  if (std::exchange(job.has_place, false)) --places_taken_;
}

void Engine::leave_queue(const JobHandle& job) {
  if (!hold(*job, Effect::hold_inside)) execute(job);
}

void Engine::execute(const JobHandle& job) {
  job->stage = Job::Stage::executed;
  if (job->decoded.operation == Operation::reserve_out) return reserve_out(job);
  run(*job);
  make_durable(job);
}

void Engine::make_durable(const JobHandle& job) {
  Operation operation = job->decoded.operation;
  bool promises = operation == Operation::flush || operation == Operation::reserve_out ||
                  job->decoded.force_unit_access;
  if (!promises || !job->reply.good() || !options.volatile_cache || !medium.store().needs_sync()) {
    return send_reply(job);
  }
  medium.store().sync([this, job](bool succeeded) {
    locked_for(*job, [&] {
      if (job->stage == Job::Stage::ended) return;
      if (!succeeded) job->reply = refusal(sense::write_error);
      send_reply(job);
    });
  });
}

void Engine::send_reply(const JobHandle& job) {
  leave_place(*job);
  after(draw(options.reply_delay) + time_on_link(outbound_, job->reply.data.size()), job,
        &Engine::leave_array);
}

void Engine::leave_array(const JobHandle& job) {
  if (!hold(*job, Effect::hold_reply) && !hold(*job, Effect::hold_connection)) deliver(job);
}

void Engine::deliver(const JobHandle& job) {
  Session& session = *job->session;
  if (session.connected && suffers(*job, Effect::lose_reply)) disconnect(session, true);
  bend_reply(*job);
  if (!job->reply.good()) ++session.counters[size_t(job->decoded.operation)].failed;
  job->complete(std::move(job->reply));
  end(job);
}

void Engine::end(const JobHandle& job) {
  job->stage = Job::Stage::ended;
  job->held.reset();
  leave_place(*job);
  job->session->jobs.erase(job->id);
}

// An abort changes the job's stage, and so disarms the timer.
void Engine::after(Duration delay, const JobHandle& job, Step next) {
  if (delay == Duration::zero()) return (this->*next)(job);
  runtime.schedule(delay, [this, job, next, stage = job->stage] {
    locked_for(*job, [&] {
      if (job->stage == stage) (this->*next)(job);
    });
  });
}

Duration Engine::draw(Delay delay) {
  if (delay.most <= delay.least) return delay.least;
  return delay.least +
         Duration(runtime.random() % uint64_t((delay.most - delay.least).count() + 1));
}

bool Engine::hold(Job& job, Effect place) {
  if (job.treatment.effect == place) {
    job.treatment.effect.reset();
    job.held_by = {};
  } else if (const auto* entry =
                 faults.take(place, job.session->nexus, job.session->id, &job.decoded)) {
    job.held_by = entry->id;
  } else {
    return false;
  }
  job.held = place;
  return true;
}

std::optional<Treatment> Engine::suffers(Job& job, Effect effect) {
  if (job.treatment.effect == effect) return job.treatment;
  const auto* entry = faults.take(effect, job.session->nexus, job.session->id, &job.decoded);
  if (!entry) return {};
  return Treatment{.effect = effect, .garbage = entry->fault.garbage};
}

void Engine::release(const JobHandle& job) {
  Effect place = *std::exchange(job->held, std::nullopt);
  if (place == Effect::hold_in_fabric) return accept(job);
  if (place == Effect::hold_inside) return execute(job);
  deliver(job);
}

void Engine::release_all(std::optional<FaultId> held_by) {
  std::vector<JobHandle> jobs = held_jobs();
  std::erase_if(jobs, [&](const JobHandle& job) { return held_by && job->held_by != held_by; });
  for (size_t left = jobs.size(); left > 0; --left) {
    std::swap(jobs[runtime.random() % left], jobs[left - 1]);
    const JobHandle& job = jobs[left - 1];
    // One that was released earlier may have aborted this one, and another stall may want it.
    if (job->held && !hold(*job, *job->held)) release(job);
  }
}

std::vector<JobHandle> Engine::held_jobs() const {
  std::vector<JobHandle> jobs;
  for (const auto& [nexus, session] : sessions) {
    for (const auto& [id, job] : session->jobs) {
      if (job->held) jobs.push_back(job);
    }
  }
  return jobs;
}

void Engine::record(EventKind kind, const Job& job, bool changed, bool torn) const {
  if (!observer) return;
  CommandView command = job.view();
  bool answered = kind == EventKind::executed || kind == EventKind::refused;
  observer({kind, &command, answered ? &job.reply : nullptr, changed, torn, job.session->id,
            &job.session->nexus, job.victims});
}

void Engine::record(EventKind kind, const Session* session) const {
  if (!observer) return;
  if (!session) return observer({.kind = kind});
  observer({.kind = kind, .session = session->id, .nexus = &session->nexus});
}

}  // namespace atsfs::san
