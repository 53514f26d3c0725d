#include "share/brake.h"

#include <algorithm>

#include "base/assert.h"
#include "share/cost.h"

namespace atsfs {
namespace {

// The line only makes up for late timers. An image may catch up on turns that it has missed.
constexpr double burst_of_a_host = 0.0005, burst_of_an_image = 0.05;
// Images with equal parts then simply take turns.
constexpr double slack_of_a_part = 1.02;
// However light its weight, an image gets through a deep queue before its guest gives up.
constexpr double longest_turn_of_a_host = 1, longest_turn_of_an_image = 0.05;
// A slower answer has waited for space, a peer or a stall.
constexpr double longest_answer_in_targets = 4;
constexpr Duration longest_exact_wait = 1ms;

}  // namespace

void HostLine::set(Instant now, double window, double least_rate, Duration target) {
  ATSFS_ASSERT(window > 0 && least_rate > 0 && target > 0s);
  std::scoped_lock lock(mutex_);
  if (window_ > 0) advance(now);
  advanced_at_ = std::max(advanced_at_, now);
  window_ = window, least_rate_ = least_rate, target_ = in_seconds(target);
  if (now > answered_at_ + 1s || latency_ == 0) latency_ = target_, answered_at_ = now;
}

double HostLine::speed() const { return std::max(window_ / latency_, least_rate_); }

// Another thread's clock may have been read later.
void HostLine::advance(Instant now) {
  if (now > advanced_at_) front_ += speed() * in_seconds(now - std::exchange(advanced_at_, now));
}

void Brake::set(HostLine& line, double part_of_the_line, uint64_t piece_bytes) {
  if (!line_) line_ = &line;
  ATSFS_ASSERT(line_ == &line);
  std::scoped_lock lock(line_->mutex_);
  ATSFS_ASSERT(part_of_the_line > 0 && line_->window_ > 0);
  if (!is_on_.exchange(true)) latency_ = line_->latency_, use_ = 0;
  part_ = part_of_the_line;
  piece_bytes_ = piece_bytes;
}

// Answers that are far quicker than the others have not come from the array, and cost less.
double Brake::load() const { return std::min(4 * latency_ / line_->latency_, 1.0); }

LinePlace Brake::charge(Instant now, uint64_t bytes) {
  if (!is_on()) return 0;
  HostLine& line = *line_;
  std::scoped_lock lock(line.mutex_);
  line.advance(now);
  const double cost = cost_of(bytes) * load(), speed = line.speed();
  use_ += cost * line.latency_;
  line.end_ = std::max(line.end_, line.front_ - burst_of_a_host * speed) +
              std::min(cost, longest_turn_of_a_host * speed);
  // With a turn to spare, or images that began together would stay together.
  const double turn = std::min(cost / (part_ * slack_of_a_part), longest_turn_of_an_image * speed);
  earliest_ = std::max(earliest_, line.front_ - turn - burst_of_an_image * speed) + turn;
  const LinePlace place = std::max(earliest_, line.end_);
  const double wait = std::max(place - std::max(last_place_, line.front_), 0.0) / speed;
  time_in_line_ = time_in_line_.load() + from_seconds(wait);
  return last_place_ = place;
}

LinePlace Brake::last_place() const {
  if (!is_on()) return 0;
  std::scoped_lock lock(line_->mutex_);
  return last_place_;
}

// The line may speed up meanwhile.
Duration Brake::next_wait(LinePlace place, Instant now) const {
  if (!is_on()) return 0s;
  std::scoped_lock lock(line_->mutex_);
  line_->advance(now);
  if (place <= line_->front_) return 0s;
  const Duration wait = from_seconds((place - line_->front_) / line_->speed()) + 1us;
  return wait <= longest_exact_wait ? wait : std::max(wait / 2, longest_exact_wait);
}

// An answer counts for more if it is the first for a while.
void Brake::note_answer(Duration took, uint64_t bytes) {
  if (!is_on()) return;
  if (const uint64_t piece = piece_bytes(); piece > 0 && bytes > piece)
    took /= int64_t(divide_up(std::min(bytes, MiB), piece));  // its blocks go side by side
  HostLine& line = *line_;
  std::scoped_lock lock(line.mutex_);
  const double seconds =
      std::clamp(in_seconds(took), 1e-6, longest_answer_in_targets * line.target_);
  latency_ += (seconds - latency_) / 4;
  const double silence =
      in_seconds(line.advanced_at_ - std::exchange(line.answered_at_, line.advanced_at_));
  line.latency_ +=
      (seconds - line.latency_) * load() * std::clamp(silence / line.target_, 0.25, 0.75);
}

double Brake::take_use() {
  if (!is_on()) return 0;
  std::scoped_lock lock(line_->mutex_);
  return std::exchange(use_, 0);
}

}  // namespace atsfs
