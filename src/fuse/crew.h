// Decides which threads read the mount's requests: the core alone while guests are quiet, and as
// many workers as they keep busy. See journal/fuse-readers.md.
//
// The kernel wakes every thread that waits for it, under a lock that all guests need. So the crew
// takes turns. A *watch* is a coroutine that reads a batch on one thread and then goes to the one
// with the least load. There are few, but for large requests, whose copying must be shared.
//
// Invariants:
// - From start() to stop() there is a watch, and a thread has at most one.
// - A quiet mount opens no session and sets no timer.
#pragma once

#include <bitset>
#include <deque>
#include <mutex>

#include "fuse/demand.h"
#include "fuse/reader.h"
#include "guest/host.h"

namespace atsfs::fuse {

// It is called on the core.
class Crew {
 public:
  // `on_end` is told the errno with which the mount has ended.
  Crew(Host& host, Intake& intake, std::function<void(int)> on_end);

  // It has read once when this returns.
  Task<> start();
  // Nothing more is read, and the core has been given all that was.
  Task<> stop();
  // After stop(). Waits for the requests that the readers have begun.
  Task<> join();

 private:
  using Threads = std::bitset<max_threads>;

  Task<> follow_demand();
  size_t workers_for(double demand) const;
  size_t watches_for(Demand::Level level, size_t threads) const;
  Threads enlist(size_t workers);
  Task<> employ(Threads threads, size_t watches);
  Task<> set_on_duty(Threads threads, bool is_on_duty);
  Task<> keep_watch();
  // From any thread. Nothing if the watch is to end.
  std::optional<ThreadId> next_post(std::optional<ThreadId> last);
  EventLoop& loop_of(size_t thread) { return host_.workers().loop({uint8_t(thread)}); }

  Host& host_;
  Demand& demand_;
  const std::function<void(int)> on_end_;
  std::deque<Reader> readers_;  // by thread
  bool stopping_ = false;
  TaskGroup following_, watching_;

  std::mutex mutex_;
  Threads on_duty_, with_a_watch_;
  size_t watches_ = 0, wanted_watches_ = 0;
};

}  // namespace atsfs::fuse
