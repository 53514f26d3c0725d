// Lets a loop's own thread make calls that seldom block, but then for any time. If one does,
// another thread runs the loop until it returns. See journal/busy-host.md.
//
// Invariants:
// - One thread at a time runs the loop's code, and a change of thread orders their memory. So that
//   code may keep only caches in a thread_local.
// - The other thread exists only while calls are being made.
#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "base/event_loop.h"

namespace atsfs {

class StandIn {
 public:
  // Awaiting it gives false, and makes no call, while the loop's thread is blocked, and for a
  // `party` whose calls have blocked it of late. `call` may touch nothing that is the loop's.
  struct Risk : std::suspend_always {
    bool await_suspend(std::coroutine_handle<> self) { return owner.line_up(*this, self); }
    bool await_resume() const { return is_made; }

    StandIn& owner;
    uint32_t party;
    std::function<void()> call;
    std::coroutine_handle<> waiter{};
    bool is_made = false;
  };

  explicit StandIn(EventLoop& loop) : loop_(loop) {}

  Risk risk(uint32_t party, std::function<void()> call) {
    return {{}, *this, party, std::move(call)};
  }
  // From any thread.
  std::optional<uint32_t> party_blocked_for(Duration time);

 private:
  struct Blocked {
    uint32_t party;
    Instant since;
  };

  bool line_up(Risk& risk, std::coroutine_handle<> waiter);
  bool is_barred(uint32_t party);
  bool start_watching();
  void make_calls();
  void bar(uint32_t party, Duration blocked_for);
  void watch(const std::stop_token& stop);
  Task<> stand_in();

  EventLoop& loop_;
  std::vector<Risk*> line_;
  size_t next_ = 0;  // in the line
  bool is_standing_in_ = false;
  std::map<uint32_t, Instant> barred_until_;

  static constexpr uint64_t unwatched = 0;
  std::atomic<uint64_t> step_ = unwatched;  // odd during a call, until it ends or a stand-in begins
  std::atomic<bool> is_back_ = false;
  std::mutex standing_in_, blocked_mutex_;
  std::optional<Blocked> blocked_;
  std::jthread watcher_;
};

}  // namespace atsfs
