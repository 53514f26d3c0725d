// How much one path may have in flight. Plain arithmetic: it is told the time, and waits for
// nothing. journal/window.md has the argument.
//
// A path may have in flight what it has had answered in one period, and a little more. An answer
// that took three periods counts for a third. If all hosts keep to that, the queue that they share
// is one period long, however slow it is.
//
// Invariant: with nothing in flight, any command is admitted.
#pragma once

#include "base/budget.h"

namespace atsfs {

class WindowRule {
 public:
  // What a path may send unproven. A command is admitted while less than the limit is in flight.
  static constexpr Load least{32, 512 * KiB};
  // The lanes' budgets hold a path to less than this, so a wider window would limit nothing.
  static constexpr Load widest{512, 64 * MiB};
  // What a heartbeat has shown lasts until the next one is overdue.
  static constexpr Duration heartbeat_is_news_for = 1500ms;
  // An array that has refused nothing for so long was only busy for a moment.
  static constexpr Duration refusal_is_news_for = 5s;
  // A smaller command is limited only as a command, so that it never waits for a large one.
  static constexpr bool is_large(uint64_t bytes) { return bytes > 16 * KiB; }

  void set_grace(Duration grace);

  Load limit(Instant now) const;
  Load in_flight() const { return in_flight_; }
  bool admits(uint64_t bytes, Instant now) const;
  // Until this time, commands of that size are all admitted, and need not be counted.
  Instant wide_open_until(bool large) const;

  void note_sent(uint64_t bytes);
  void note_ended(uint64_t bytes);  // answered or not
  void note_answer(uint64_t bytes, Duration lag, Instant now);
  // The array has refused a command, while it held so many of ours.
  void note_full(uint64_t held, Instant now);
  // A heartbeat has `overtaken` what is still in flight, and left at least head_start() before it.
  void note_heartbeat(Load overtaken, Duration lag, Instant now);
  // It may pass a younger read at the disks, and that says nothing of the link.
  Duration head_start() const { return period_ / 4; }

 private:
  struct Credit {
    double commands = 0, bytes = 0;
  };

  double periods_worth(Duration lag, double most) const;

  Duration period_ = 333ms;
  Load in_flight_;

  Instant period_began_{};
  Credit answered_, answered_before_;  // in this period, and in the last

  Credit overtaken_;  // as much as the last heartbeat showed to be harmless
  Instant overtaken_until_{};

  uint64_t array_takes_ = widest.commands;  // which stands for any number
  uint64_t answers_since_growth_ = 0;
  Instant refused_at_{};
};

}  // namespace atsfs
