// When each worker has a session. It costs a login and a key, of which an array may have few, and a
// host that is refused those cannot write to the LUN to say so. journal/spare-place.md has the
// argument.
//
// Invariants:
// - A session is begun only while the Spare occupies a place, so it never takes the last one.
// - While it has any, the host makes sure that a place is free whenever it may have been taken.
//   If none is, it gives back half of its sessions.
// - A session's key is removed only after its commands have ended and the slot has ceased to name
// it.
// - A host with no such session sends nothing for their sake, after a minute.
#pragma once

#include <deque>
#include <set>

#include "device/paths/spare.h"

namespace atsfs {

class WorkerSessions {
 public:
  WorkerSessions(Runtime& runtime, PathSet& paths, KnownLun& lun,
                 std::vector<std::unique_ptr<Path>> spares);

  Task<> run();  // until the links have ended

  // Each as in device/device.h.
  ChannelState want(ThreadId worker);
  std::vector<WorkerState> states() const;
  Task<> dismiss_all();

 private:
  enum class Stage { vacant, asking, opening, held, leaving };

  struct Seat {
    Link& link;
    Stage stage = Stage::vacant;
    Instant since{};     // in this stage
    Instant asked_at{};  // by a front end, when that counted
    bool is_dismissed = false;
    std::string refusal;  // why it last lost its session or got none, until it has one
    Instant retry_at{};
    Duration pause_before_retry{};
  };

  ChannelState state_of(const Seat& seat) const;
  size_t count(Stage stage) const;
  void enter(Seat& seat, Stage stage);
  void refuse(Seat& seat, const Error& why);
  void begin(Seat& seat);

  Task<> tend(Seat& seat);
  Task<> give_back(Seat& seat);

  Task<> look_at_keys();
  Task<> try_spare();
  Task<Status> note_room();
  void make_room(const Error& why);

  Runtime& runtime_;
  PathSet& paths_;
  Links& links_;
  Spare spare_;
  std::deque<Seat> seats_;
  bool is_closed_ = false, is_trying_spare_ = false;
  Instant watch_until_{};  // with no session too, for a key whose registration lands late

  // What was true when the Spare last had a place.
  struct Proof {
    Instant time{};
    size_t keys = 0;  // the most that were ever registered together
    std::set<Key> owners;
  } proof_;

  TaskGroup tasks_{runtime_};
};

}  // namespace atsfs
