// Keeps what all sessions of one path have in flight within the WindowRule. A heartbeat cannot
// overtake what has been sent, so everything else does its waiting here. Any thread may call.
//
// Invariants:
// - Commands are admitted in order, but a small one passes large ones, and metadata passes the
// rest.
// - While it is wide open, a command writes to nothing that threads share.
//
//   Window::Turn turn(window, runtime, command);
//   if (!turn.try_take()) co_await turn.take(lane);
//   turn.end(co_await path.execute(command));
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "base/brief_mutex.h"
#include "device/device.h"
#include "device/paths/path_meter.h"
#include "device/paths/window_rule.h"
#include "device/scsi/path.h"

namespace atsfs {

class Window {
 public:
  // One command's place. One that a full array refuses keeps its place until this is destroyed, so
  // that the next does not try its luck while this one pauses.
  class Turn {
   public:
    // `runtime` is the caller's.
    Turn(Window& window, Runtime& runtime, const Command& command);
    Turn(const Turn&) = delete;
    ~Turn() { give_back(false); }

    void pass_by() { sent_ = runtime_.now(); }  // for the control lane, which takes no place
    bool try_take();
    auto take(Lane lane) {
      struct Awaiter : std::suspend_always {
        Turn& turn;
        Lane lane;
        void await_suspend(std::coroutine_handle<> self) { turn.join_line(self, lane); }
      };
      return Awaiter{{}, *this, lane};
    }
    void end(const Reply& reply);

   private:
    friend Window;
    enum class State { none, uncounted, counted, refused };

    void give_back(bool was_answered);
    void join_line(std::coroutine_handle<> waiter, Lane lane);

    Window& window_;
    Runtime& runtime_;
    const uint64_t bytes_;
    const bool is_timed_;
    State state_ = State::none;
    Instant sent_;
    std::list<Turn*>::iterator place_;  // in `counted_`
    bool is_urgent_ = false;
    std::coroutine_handle<> waiter_;
  };

  ~Window() { ATSFS_ASSERT(line_.empty()); }

  PathCounts counts() const { return meter_.counts(); }  // of every Turn that has ended
  void set_grace(Duration grace);
  void note_heartbeat(Duration lag, Instant now);

 private:
  void count(Turn& turn, Instant now);
  void review(Instant now);  // under the lock, after any change

  std::array<std::atomic<Instant>, 2> wide_open_until_{Instant::min(), Instant::min()};  // by size

  PathMeter meter_;

  alignas(64) BriefMutex mutex_;
  WindowRule rule_;
  std::list<Turn*> counted_;
  uint64_t refused_ = 0;   // of those
  std::list<Turn*> line_;  // the lanes' budgets and the images' shares bound it
};

}  // namespace atsfs
