// The state behind an Array, and the steps that move a command through it.
//
// Locking: a step that touches only its own session and the medium shares `lock` and holds that
// session's mutex, so sessions run in parallel. Everything else takes `lock` exclusively. An abort
// therefore never finds a command half executed: each one is before the medium or past it.
//
// Array and the timers take the locks. Every other function here expects them to be held.
#pragma once

#include <atomic>

#include "san/model/array_lock.h"
#include "san/model/fault_table.h"
#include "san/model/medium.h"
#include "san/model/session.h"

namespace atsfs::san {

class Engine {
 public:
  Engine(Runtime& clock, Options chosen, std::unique_ptr<Store> store);
  ~Engine();

  template <typename Action>
  void locked_for(const Job& job, Action action) {
    Operation operation = job.decoded.operation;
    if (operation == Operation::reserve_out || operation == Operation::management) {
      std::lock_guard exclusive(lock);
      return action();
    }
    std::shared_lock shared(lock);
    std::lock_guard own(job.session->mutex);
    action();
  }

  // pipeline.cc
  void arrive(const JobHandle& job);
  void release(const JobHandle& job);
  void release_all(std::optional<FaultId> held_by);
  std::vector<JobHandle> held_jobs() const;

  // odd_answers.cc
  void reconfigure(Configuration next);

  // ports.cc
  void announce_change(const Fault& fault);  // that has just begun or ended

  // aborts.cc
  struct Login {
    Nexus nexus;
    std::function<void(SessionHandle)> done;
    std::function<void()> dropped;
  };
  bool is_out_of_sessions(const Nexus& newcomer) const;
  void queue_login(Login request);
  void login(Login request);
  void disconnect(Session& session, bool tell_sender);
  void power_cut(const PowerCut& cut);
  void meddle(Management function);

  Runtime& runtime;
  Options options;
  ArrayLock lock;
  std::atomic<uint64_t> last_command = 0;
  SessionId last_session;
  ReservationTable reservations;
  FaultTable faults;
  std::map<Nexus, SessionHandle> sessions;
  Counters retired_counters;  // of sessions that are no longer in `sessions`
  std::function<Treatment(const CommandView&)> interceptor;
  std::function<void(const AuditEvent&)> observer;
  Medium medium;  // last, because its Store's threads call into all of the above

 private:
  using Step = void (Engine::*)(const JobHandle&);

  // The commands that one abort has to outlive.
  struct Drain {
    std::vector<JobHandle> victims;
    Duration delay{};
  };
  // Something of a limited rate, which serves all sessions in order of arrival.
  struct Bottleneck {
    Duration join(Instant now, uint64_t units, uint64_t per_second);  // until they are through
    Duration occupy(Instant now, Duration length);

    std::mutex mutex;
    Instant free_at{};
  };
  enum class Aborter { own_request, other_session, lost_nexus, lazy_login, power_cut };

  // pipeline.cc, in the order that a command meets them
  void leave_fabric(const JobHandle& job);
  void accept(const JobHandle& job);
  void leave_queue(const JobHandle& job);
  void execute(const JobHandle& job);
  void make_durable(const JobHandle& job);
  void send_reply(const JobHandle& job);
  void leave_array(const JobHandle& job);
  void deliver(const JobHandle& job);
  void end(const JobHandle& job);

  bool waits_for_old_session(const Job& job) const;
  std::optional<Reply> reason_to_refuse(Job& job);
  void after(Duration delay, const JobHandle& job, Step next);
  Duration time_in_controller(Operation operation);
  Duration time_to_zero(uint64_t bytes);
  Duration time_on_link(Bottleneck& direction, uint64_t data_bytes);
  bool find_place(Job& job);
  void leave_place(Job& job);
  Duration draw(Delay delay);
  bool hold(Job& job, Effect place);
  std::optional<Treatment> suffers(Job& job, Effect effect);
  void record(EventKind kind, const Job& job, bool changed = false, bool torn = false) const;
  void record(EventKind kind, const Session* session) const;

  // execution.cc: each sets the job's reply, and records it
  void run(Job& job);
  uint64_t sectors_to_move(Job& job);
  void read(Job& job);
  void write(Job& job);
  void compare_and_write(Job& job);
  void compare_early(Job& job);
  std::atomic<uint64_t>& swaps_near(uint64_t sector) { return swaps_[sector % swaps_.size()]; }
  bool unmap(Job& job);
  bool write_same(Job& job);
  bool tear(Job& job, const Treatment& how);
  Reply answer_question(Job& job);
  bool refused_by_medium(Job& job, bool allocates);
  void flip_one_bit(std::span<uint8_t> bytes);

  // odd_answers.cc
  std::optional<Reply> odd_refusal(Job& job);
  void bend_reply(Job& job);

  // ports.cc
  std::optional<Reply> refusal_by_port(Job& job);
  Reply report_port_groups(const Job& job) const;

  // aborts.cc
  void reserve_out(const JobHandle& job);
  void manage(const JobHandle& job);
  void abort_jobs(Session& session, Aborter aborter, const Job* request, Drain& drain);
  void finish_abort(const JobHandle& job, bool lands);
  void once_drained(Drain drain, std::function<void()> then);
  void reply_once_drained(const JobHandle& job, Drain drain);
  SessionHandle start_session(Login request);
  void hand_over(const SessionHandle& session, Drain drain);
  void update_access(Session& session);
  Sense reset_notice() const;

  std::array<std::atomic<uint64_t>, 1021> swaps_{};  // COMPARE AND WRITEs that won, by sector
  std::atomic<bool> is_atomic_ = true;               // see Options::refusal_ends_atomicity
  Instant powered_at_{}, logins_end_at_{};
  Bottleneck controller_, zeroing_, comparing_, inbound_, outbound_;
  std::atomic<uint32_t> places_taken_ = 0;  // in the task set
};

void add_counters(Counters& totals, const Session& session);

}  // namespace atsfs::san
