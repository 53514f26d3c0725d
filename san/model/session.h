// A session and its commands, as the Engine keeps them.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "san/model/reservation_table.h"

namespace atsfs::san {

// One command or task management request, from its arrival to its reply.
struct Job {
  enum class Stage {
    fabric,
    inside,
    aborting,  // inside, and some abort is waiting for it
    executed,  // only the reply is left
    ended,
  };

  CommandId id;
  SessionHandle session;
  Request request;
  Decoded decoded;
  Management function{};
  Completion done;  // empty once called
  Stage stage = Stage::fabric;
  bool has_place = false;  // in the task set
  Reply reply;
  std::vector<Nexus> victims;

  std::optional<uint64_t> matched_after_swaps;  // see Engine::compare_early()
  Treatment treatment;
  std::optional<Effect> held;
  FaultId held_by;  // 0 for the interceptor
  Instant sent_at, abort_due;
  uint64_t key_when_sent = 0, key_when_accepted = 0;

  bool is_inside() const { return stage == Stage::inside || stage == Stage::aborting; }
  CommandView view() const;
  void complete(Reply with) {
    if (done) std::exchange(done, nullptr)(std::move(with));
  }
};
using JobHandle = std::shared_ptr<Job>;

// It outlives its connection: until the next login on its Nexus, its commands go on and unit
// attentions collect here.
struct Session {
  SessionId id;
  Nexus nexus;

  std::mutex mutex;
  bool connected = true;
  std::function<void()> dropped;
  std::map<CommandId, JobHandle> jobs;
  std::vector<Sense> attentions;  // the first is reported first
  size_t max_attentions = SIZE_MAX;
  Access access;
  HostCounters counters;

  // On an array whose logins do not wait. Any abort of this session covers `inherited` too.
  enum class Handover { draining, key_withheld, done };
  Handover handover = Handover::done;
  std::vector<JobHandle> inherited;  // commands of earlier sessions
  std::vector<JobHandle> parked;     // its own, which wait for those

  void raise(Sense attention);
  std::optional<Sense> take_attention();
};

}  // namespace atsfs::san
