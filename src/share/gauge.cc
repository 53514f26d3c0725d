#include "share/gauge.h"

#include <algorithm>
#include <utility>

#include "share/cost.h"

namespace atsfs {
namespace {

constexpr double rise_in_a_calm_beat = 1.0625, fade_in_a_beat = 0.98;

double seconds_of(Duration took) { return in_seconds(std::max<Duration>(took, 1us)); }

}  // namespace

void Gauge::note_time(double seconds) {
  recent_ = smoothed_ratio(recent_, seconds);
  least_ = least_ > 0 ? std::min(least_, recent_) : recent_;
  if (recent_ < accepted_ / 2) usual_ = accepted_ = 0;  // its cause has gone
  usual_ = std::max(least_, std::min(usual_, recent_));
}

void Gauge::note_heartbeat(Duration took, bool is_calm) {
  if (is_calm && usual_ <= least_) least_ *= rise_in_a_calm_beat;
  usual_ *= fade_in_a_beat;
  note_time(seconds_of(took));
  if (!std::exchange(has_probed_since_beat_, false))
    forget_delay(), slow_probes_ = 0, last_probe_ = 0;
}

void Gauge::note_probe(Duration took) {
  last_probe_ = seconds_of(took);
  sum_ += last_probe_;
  ++probes_;
  slow_probes_ = least_ > 0 && last_probe_ > congestion() ? slow_probes_ + 1 : 0;
  has_probed_since_beat_ = true;
}

void Gauge::note_unanswered(Duration since_it_was_sent) {
  if (least_ == 0 || seconds_of(since_it_was_sent) <= congestion()) return;
  last_probe_ = std::max(last_probe_, seconds_of(since_it_was_sent));
  slow_probes_ = std::max(slow_probes_, 1U);
}

bool Gauge::settle() {
  if (probes_ == 0) return false;
  const double mean = std::exchange(sum_, 0) / std::exchange(probes_, 0);
  delay_ = smoothed_ratio(delay_, mean);
  note_time(mean);
  return true;
}

void Gauge::forget_delay() { delay_ = sum_ = 0, probes_ = 0; }

double Gauge::emptiness(double target) const {
  return std::max(1 - 3 * (delay_ - usual_) / (target - usual_), 0.0);
}

}  // namespace atsfs
