// Everything that ends other commands: PREEMPT AND ABORT, task management, a new login, a power
// cut. None of them completes while a command that it aborted can still reach the medium.
#include <algorithm>

#include "san/model/engine.h"
#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {
namespace {

constexpr size_t max_remembered_sessions = 8192;

std::vector<JobHandle> jobs_of(const Session& session) {
  std::vector<JobHandle> jobs;
  jobs.reserve(session.jobs.size());
  for (const JobHandle& job : session.inherited) {
    if (job->is_inside()) jobs.push_back(job);
  }
  for (const auto& [id, job] : session.jobs) jobs.push_back(job);
  return jobs;
}

bool is_named_by(const Job& job, const Job& request) {
  if (request.decoded.operation != Operation::management) return &job != &request;
  if (job.decoded.operation == Operation::management) return false;
  if (job.session == request.session && job.id > request.id) return false;  // sent after it
  return request.function != Management::abort_task || job.request.tag == request.request.tag;
}

// To an array that withholds its key, the sender has none, and cannot register while it is taken.
Reply answer_without_key(const Request& request) {
  const auto action = ReserveAction(service_action_of(request.cdb));
  const bool quotes_no_key = request.data.size() >= 8 && get(request.data, 0, 8) == 0;
  const bool registers = action == ReserveAction::register_and_ignore ||
                         (action == ReserveAction::register_key && quotes_no_key);
  return registers ? Reply{} : conflict();
}

}  // namespace

void Engine::abort_jobs(Session& session, Aborter aborter, const Job* request, Drain& drain) {
  using enum Job::Stage;
  bool at_once = aborter == Aborter::power_cut;
  const auto* slow = at_once ? nullptr : faults.take(Effect::slow_abort, session.nexus, session.id);
  Duration delay = slow ? slow->fault.delay : Duration::zero();
  if (aborter == Aborter::lazy_login) delay = std::max(delay, options.old_session_lingers);
  if (request) drain.delay = std::max(drain.delay, delay);

  for (const JobHandle& job : jobs_of(session)) {
    if (request && !is_named_by(*job, *request)) continue;
    if (aborter != Aborter::other_session) {
      job->complete({.delivered = false});
    } else if (!job->is_inside()) {
      continue;
    } else if (options.silent_aborts) {
      session.raise(sense::commands_cleared);
    }
    if (job->stage == inside && (slow || aborter == Aborter::lazy_login)) {
      job->stage = aborting;
      job->held.reset();
      job->abort_due = runtime.now() + delay;
    }
    if (job->stage == aborting && !at_once) {
      drain.victims.push_back(job);
      drain.delay = std::max(drain.delay, job->abort_due - runtime.now());
    } else {
      finish_abort(job, false);
    }
  }
}

void Engine::finish_abort(const JobHandle& job, bool lands) {
  using enum Job::Stage;
  std::optional<Treatment> tearing;
  if (job->is_inside() && job->decoded.operation == Operation::write) {
    tearing = suffers(*job, Effect::tear_aborted);
  }
  if (tearing) {
    record(EventKind::aborted, *job, tear(*job, *tearing), true);
  } else if (lands && job->decoded.need == Need::writing) {
    run(*job);
  } else if (job->stage != executed) {
    record(EventKind::aborted, *job);
  }
  job->held.reset();
  leave_place(*job);
  if (options.silent_aborts && job->done) {
    job->stage = executed;  // it stays on the books, unanswered, until its sender gives up on it
    return;
  }
  if (job->done) ++job->session->counters[size_t(job->decoded.operation)].failed;
  job->complete({.status = ScsiStatus::task_aborted});
  end(job);
}

void Engine::once_drained(Drain drain, std::function<void()> then) {
  Duration delay = drain.delay;
  auto finish = [this, victims = std::move(drain.victims), then = std::move(then)] {
    for (const JobHandle& job : victims) {
      if (job->stage == Job::Stage::aborting) finish_abort(job, true);
    }
    then();
  };
  if (delay == Duration::zero()) return finish();
  runtime.schedule(delay, [this, finish = std::move(finish)] {
    std::lock_guard exclusive(lock);
    finish();
  });
}

void Engine::reply_once_drained(const JobHandle& job, Drain drain) {
  once_drained(std::move(drain), [this, job] {
    record(EventKind::drained, *job);
    if (job->stage != Job::Stage::ended) make_durable(job);
  });
}

void Engine::update_access(Session& session) {
  session.access = reservations.access(session.nexus);
  if (session.handover != Session::Handover::key_withheld) return;
  if (session.access.key == 0) session.handover = Session::Handover::done;
  session.access = reservations.access_without_key();
}

Sense Engine::reset_notice() const {
  return options.vague_resets ? sense::power_on : sense::logical_unit_reset;
}

void Engine::reserve_out(const JobHandle& job) {
  if (job->session->handover == Session::Handover::key_withheld) {
    job->reply = answer_without_key(job->request);
    record(EventKind::refused, *job);
    return send_reply(job);
  }
  ReservationTable::Outcome outcome = reservations.reserve_out(job->session->nexus, job->request);
  job->reply = std::move(outcome.reply);
  job->victims = outcome.to_abort;
  if (options.lio_preemption) outcome.to_abort.clear();
  record(EventKind::executed, *job);
  if (!job->reply.good()) return send_reply(job);
  if (!medium.store().save_reservations(reservations)) job->reply = refusal(sense::write_error);

  Drain drain;
  for (auto& [nexus, session] : sessions) {
    update_access(*session);
    if (outcome.attentions.empty() && outcome.to_abort.empty()) continue;
    Nexus registrant = reservations.registrant(nexus);
    for (const auto& [whom, attention] : outcome.attentions) {
      if (reservations.registrant(whom) == registrant) session->raise(attention);
    }
    auto is_this = [&](const Nexus& victim) {
      return reservations.registrant(victim) == registrant;
    };
    if (std::ranges::any_of(outcome.to_abort, is_this)) {
      abort_jobs(*session, Aborter::other_session, job.get(), drain);
    }
  }
  if (outcome.to_abort.empty()) return make_durable(job);
  reply_once_drained(job, std::move(drain));
}

void Engine::manage(const JobHandle& job) {
  job->stage = Job::Stage::executed;
  record(EventKind::executed, *job);
  bool everyone = job->function == Management::clear_task_set || job->function == Management::reset;
  Drain drain;
  for (auto& [nexus, session] : sessions) {
    bool own = session == job->session;
    if (!own && !everyone) continue;
    abort_jobs(*session, own ? Aborter::own_request : Aborter::other_session, job.get(), drain);
    if (job->function == Management::reset) session->raise(reset_notice());
  }
  reply_once_drained(job, std::move(drain));
}

void Engine::meddle(Management function) {
  Drain drain;
  for (auto& [nexus, session] : sessions) {
    abort_jobs(*session, Aborter::other_session, nullptr, drain);
    if (function == Management::reset) session->raise(reset_notice());
  }
  once_drained(std::move(drain), [] {});
}

bool Engine::is_out_of_sessions(const Nexus& newcomer) const {
  if (sessions.size() < std::min(options.max_sessions, options.max_sessions_of_a_name))
    return false;
  uint32_t all = 0, of_its_name = 0;
  for (const auto& [nexus, session] : sessions) {
    if (!session->connected) continue;
    ++all;
    of_its_name += nexus.initiator == newcomer.initiator && nexus.portal == newcomer.portal;
  }
  return all >= options.max_sessions || of_its_name >= options.max_sessions_of_a_name;
}

void Engine::queue_login(Login request) {
  if (options.login_time == Duration::zero()) return login(std::move(request));
  logins_end_at_ = std::max(logins_end_at_, runtime.now()) + options.login_time;
  runtime.schedule(logins_end_at_ - runtime.now(), [this, request] {
    std::lock_guard exclusive(lock);
    login(request);
  });
}

void Engine::login(Login request) {
  if (runtime.now() < powered_at_ ||
      faults.take(Effect::cut_off, request.nexus, last_session + 1)) {
    return request.done(nullptr);
  }
  auto earlier = sessions.find(request.nexus);
  const bool replaces_one = earlier != sessions.end() && earlier->second->connected;
  if (!replaces_one && is_out_of_sessions(request.nexus)) return request.done(nullptr);
  if (earlier == sessions.end()) return void(start_session(std::move(request)));
  Drain drain;
  disconnect(*earlier->second, true);
  if (options.login_wait != LoginWait::login) {
    abort_jobs(*earlier->second, Aborter::lazy_login, nullptr, drain);
    return hand_over(start_session(std::move(request)), std::move(drain));
  }
  abort_jobs(*earlier->second, Aborter::lost_nexus, nullptr, drain);
  if (drain.victims.empty()) return hand_over(start_session(std::move(request)), {});
  // From the top again, since another login may have come first meanwhile.
  once_drained(std::move(drain), [this, request] { login(request); });
}

void Engine::hand_over(const SessionHandle& session, Drain drain) {
  using enum Session::Handover;
  session->handover = draining;
  session->inherited = drain.victims;
  once_drained(std::move(drain), [this, session] {
    session->inherited.clear();
    session->handover = done;
    if (options.key_handover > Duration::zero() && options.login_wait != LoginWait::medium_access) {
      session->handover = key_withheld;
      update_access(*session);
      runtime.schedule(options.key_handover, [this, session] {
        std::lock_guard exclusive(lock);
        session->handover = done;
        update_access(*session);
      });
    }
    for (const JobHandle& job : std::exchange(session->parked, {})) {
      if (job->stage == Job::Stage::fabric) accept(job);
    }
  });
}

SessionHandle Engine::start_session(Login request) {
  if (sessions.size() >= max_remembered_sessions) {
    std::erase_if(sessions, [&](const auto& entry) {
      bool idle = !entry.second->connected && jobs_of(*entry.second).empty();
      if (idle) add_counters(retired_counters, *entry.second);
      return idle;
    });
  }
  auto session = std::make_shared<Session>();
  session->id = ++last_session;
  session->nexus = request.nexus;
  session->dropped = std::move(request.dropped);
  if (options.one_notice) session->max_attentions = 1;
  session->access = reservations.access(request.nexus);
  SessionHandle earlier = std::exchange(sessions[request.nexus], session);
  if (earlier) {
    add_counters(retired_counters, *earlier);
    session->attentions = earlier->attentions;
  }
  if (options.login_attention && std::ranges::count(session->attentions, sense::power_on) == 0) {
    session->raise(earlier ? sense::nexus_loss : sense::power_on);
  }
  record(EventKind::login, session.get());
  request.done(session);
  return session;
}

void Engine::disconnect(Session& session, bool tell_sender) {
  if (!std::exchange(session.connected, false)) return;
  record(EventKind::disconnect, &session);
  for (const auto& [id, job] : session.jobs) job->complete({.delivered = false});
  std::function<void()> dropped = std::exchange(session.dropped, nullptr);
  if (tell_sender && dropped) dropped();
}

void Engine::power_cut(const PowerCut& cut) {
  Drain none;
  for (auto& [nexus, session] : sessions) {
    disconnect(*session, true);
    abort_jobs(*session, Aborter::power_cut, nullptr, none);
    add_counters(retired_counters, *session);
  }
  sessions.clear();
  medium.lose_power(cut, runtime);
  reservations.lose_power();
  powered_at_ = runtime.now() + cut.outage;
  record(EventKind::power_cut, nullptr);
}

void add_counters(Counters& totals, const Session& session) {
  HostCounters& total = totals[std::string(session.nexus.host())];
  for (size_t i = 0; i < operation_count; ++i) {
    total[i].commands += session.counters[i].commands;
    total[i].sectors += session.counters[i].sectors;
    total[i].failed += session.counters[i].failed;
  }
}

}  // namespace atsfs::san
