#include "device/paths/window_rule.h"

#include <algorithm>

namespace atsfs {
namespace {

// A beat and the read of the slots then fit in one interval, so a busy host stays punctual.
constexpr int periods_in_a_grace = 45;
constexpr Duration longest_period = 333ms;

}  // namespace

void WindowRule::set_grace(Duration grace) {
  period_ = std::min(grace / periods_in_a_grace, longest_period);
}

double WindowRule::periods_worth(Duration lag, double most) const {
  return lag * most <= period_ ? most : in_seconds(period_) / in_seconds(lag);
}

Load WindowRule::limit(Instant now) const {
  Credit proven;
  auto count = [&](Credit credit) {
    proven = {std::max(proven.commands, credit.commands), std::max(proven.bytes, credit.bytes)};
  };
  if (now < period_began_ + 2 * period_) count(answered_);
  if (now < period_began_ + period_) count(answered_before_);
  if (now < overtaken_until_) count(overtaken_);
  Load limit{least.commands + uint64_t(proven.commands), least.bytes + uint64_t(proven.bytes)};
  if (array_takes_ < widest.commands) limit.commands = std::min(limit.commands, array_takes_);
  return limit;
}

bool WindowRule::admits(uint64_t bytes, Instant now) const {
  const Load most = limit(now);
  return in_flight_.commands < most.commands && (!is_large(bytes) || in_flight_.bytes < most.bytes);
}

Instant WindowRule::wide_open_until(bool large) const {
  const bool is_wide_open = array_takes_ >= widest.commands &&
                            answered_.commands >= widest.commands &&
                            (!large || answered_.bytes >= widest.bytes);
  return is_wide_open ? period_began_ + period_ : Instant::min();
}

void WindowRule::note_sent(uint64_t bytes) { ++in_flight_.commands, in_flight_.bytes += bytes; }

void WindowRule::note_ended(uint64_t bytes) {
  ATSFS_ASSERT(in_flight_.commands > 0 && in_flight_.bytes >= bytes);
  --in_flight_.commands, in_flight_.bytes -= bytes;
}

void WindowRule::note_answer(uint64_t bytes, Duration lag, Instant now) {
  if (now >= period_began_ + period_) {
    answered_before_ = now < period_began_ + 2 * period_ ? answered_ : Credit{};
    answered_ = {};
    period_began_ = now;
  }
  const double share = periods_worth(lag, 1);
  answered_.commands += share, answered_.bytes += share * double(bytes);
  // One more for each round trip, as in TCP.
  if (array_takes_ < widest.commands && ++answers_since_growth_ >= array_takes_) {
    ++array_takes_;
    answers_since_growth_ = 0;
  }
}

// Somewhat less than it held, which leaves room for heartbeats and for other hosts.
void WindowRule::note_full(uint64_t held, Instant now) {
  refused_at_ = now;
  array_takes_ = std::clamp<uint64_t>(held * 3 / 4, 1, array_takes_);
  answers_since_growth_ = 0;
}

// Commands that a heartbeat overtakes are slow in themselves, and are in nobody's way.
void WindowRule::note_heartbeat(Load overtaken, Duration lag, Instant now) {
  const double share = periods_worth(lag, 2);
  overtaken_ = {share * double(overtaken.commands), share * double(overtaken.bytes)};
  overtaken_until_ = now + heartbeat_is_news_for;
  if (lag < period_) array_takes_ = std::max(array_takes_, overtaken.commands + 1);
  if (now > refused_at_ + refusal_is_news_for) array_takes_ = widest.commands;
}

}  // namespace atsfs
